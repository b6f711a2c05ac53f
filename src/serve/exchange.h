#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/types.h"

namespace tidecp::serve {

// A fault of a request that has an HTTP status but no Code, such as 405. `name` is a literal, and
// is the reply's `code` in place of the usual one for that status.
class Rejection : public std::runtime_error {
 public:
  Rejection(int status, const std::string& cause, std::string_view name = {})
      : std::runtime_error(cause), status_(status), name_(name) {}

  int status() const { return status_; }
  std::string_view name() const { return name_; }

 private:
  int status_;
  std::string_view name_;
};

// One HTTP request and its reply, both in memory, so that no call waits for the client. One thread
// at a time.
class Exchange {
 public:
  // Appends the next piece of a reply, and returns whether more follow. If it throws, the client
  // sees that the reply was cut short.
  using Source = std::function<bool(Bytes& out)>;

  static constexpr size_t kPieceBytes = size_t{32} << 10;  // Hundreds may be made at once.

  virtual ~Exchange() = default;

  virtual std::string_view method() const = 0;
  virtual std::string_view target() const = 0;
  virtual std::string_view header(std::string_view name) const = 0;  // Empty if absent.

  // As much of the body as the Plan asks for. Call it at most once.
  virtual Bytes take_body() = 0;
  virtual BytesView peek_body() const = 0;  // Until it is taken.

  virtual Duration waited() const = 0;  // For the memory to read the body of a batch.

  // Lets other uploads have the body's memory, while this request still waits for its answer.
  virtual void note_body_freed() = 0;

  // Whether this is a query of over a second ago, and the client has ended its side of the
  // connection, or a sign-in that has lost its place. Any thread may ask while the handler runs.
  virtual bool is_abandoned() const = 0;

  virtual void set_header(std::string_view name, std::string_view value) = 0;
  virtual void reply(int status, std::string_view content_type, BytesView body) = 0;

  // A reply of 200 with the bytes `middle`, which `owner` keeps. They are not copied if they are
  // many, so that any number of replies can share them.
  virtual void reply_around(std::string_view content_type, BytesView head, BytesView middle,
                            BytesView tail, std::shared_ptr<const void> owner) = 0;

  // A reply of 200 in pieces. Each piece after the first is made when the client has taken the
  // last, after the handler has returned, so `rest` must own what it uses. It is null if there is
  // none.
  virtual void stream(std::string_view content_type, BytesView first, Source rest) = 0;

  virtual int status() const = 0;  // Zero until the reply has begun.
};

}  // namespace tidecp::serve
