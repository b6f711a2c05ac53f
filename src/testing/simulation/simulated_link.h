#pragma once

#include "testing/simulation/cluster.h"
#include "tools/backup/backup.h"

namespace tidecp::simulation {

// How `backup` and `restore` reach a simulated cluster.
class SimulatedLink final : public backup::Link {
 public:
  explicit SimulatedLink(Cluster& cluster) : cluster_(cluster) {}

  std::function<void(std::string_view path)> before_request = [](std::string_view) {};

  Bytes post(std::string_view path, BytesView body, bool stays) override {
    before_request(path);
    for (const Time deadline = now() + 30s;; sleep(100ms), stays = false) {
      if (!stays) node_ = cluster_.any_of(cluster_.members());
      Bytes reply;
      const std::optional<Error> error = cluster_.ask(
          node_, [&](node::Node& node) { reply = node.services().backups.answer(path, body); });
      if (!error) return reply;
      if (error->code() != Code::kUnavailable || now() > deadline) throw Error(*error);
    }
  }

  void for_each(size_t count, const std::function<void(size_t)>& body) override {
    for (size_t i = 0; i < count; ++i) body(i);
  }

  Time now() override { return cluster_.now(); }
  void sleep(Duration duration) override { cluster_.world().run_for(duration); }

 private:
  Cluster& cluster_;
  NodeId node_ = 0;
};

}  // namespace tidecp::simulation
