#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "base/types.h"
#include "serve/budget.h"

namespace tidecp::serve {

// A fault of a request that has an HTTP status but no Code, such as 405.
class Rejection : public std::runtime_error {
 public:
  Rejection(int status, const std::string& cause) : std::runtime_error(cause), status_(status) {}

  int status() const { return status_; }

 private:
  int status_;
};

// One HTTP request, of which only the header has been read, and its reply. One thread at a time.
// Calls throw boost::system::system_error if the client has gone.
class Exchange {
 public:
  virtual ~Exchange() = default;

  virtual std::string_view method() const = 0;
  virtual std::string_view target() const = 0;
  virtual std::string_view header(std::string_view name) const = 0;  // Empty if absent.

  // Grows `memory` to the body's size before taking it in. Call it at most once.
  virtual Bytes read_body(Budget::Lease& memory) = 0;

  virtual void set_header(std::string_view name, std::string_view value) = 0;
  virtual void reply(int status, std::string_view content_type, BytesView body) = 0;

  // A reply of 200 in pieces. Without end_stream(), the client sees that it was cut short.
  virtual void begin_stream(std::string_view content_type) = 0;
  virtual void write(BytesView piece) = 0;
  virtual void end_stream() = 0;

  virtual int status() const = 0;  // Zero until the reply has begun.
};

}  // namespace tidecp::serve
