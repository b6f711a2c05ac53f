#include <boost/json/value.hpp>

#include "tools/forward/endpoint.h"
#include "tools/forward/receiver.h"
#include "tools/forward/words.h"

namespace tidecp::forward {
namespace {

class Webhook final : public Receiver {
 public:
  explicit Webhook(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}

  size_t deliver(std::span<const Event> events) override {
    try {
      endpoint_.post(events.front());
    } catch (const Error& error) {
      if (error.code() != Code::kTooLarge) throw;
      endpoint_.post(short_form(events.front()));
    }
    return 1;
  }

 private:
  Endpoint endpoint_;
};

}  // namespace

std::unique_ptr<Receiver> to_webhook(const std::string& url, const HttpOptions& options) {
  return std::make_unique<Webhook>(Endpoint(url, options));
}

}  // namespace tidecp::forward
