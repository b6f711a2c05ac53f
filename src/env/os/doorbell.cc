#include "env/os/doorbell.h"

#include <boost/asio/executor_work_guard.hpp>

namespace tidecp::os {

Doorbell::Doorbell(const Options& options)
    : identity_(identity_of(options)), listener_(contexts_, identity_, options.listen) {
  identity_.self = kUnknownNode;
  listener_.start({.objection = [this](const Hello& hello) {
    wanted_ = std::min(hello.to, kUnknownNode);
    return "it is still finding out its id";
  }});
  for (asio::io_context& context : contexts_) {
    threads_.emplace_back([&context] {
      const auto keep_running = asio::make_work_guard(context);
      context.run();
    });
  }
}

Doorbell::~Doorbell() {
  for (asio::io_context& context : contexts_) context.stop();
}

std::optional<NodeId> Doorbell::wanted() const {
  const NodeId id = wanted_;
  return id == kUnknownNode ? std::nullopt : std::optional(id);
}

}  // namespace tidecp::os
