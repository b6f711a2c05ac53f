#include "node/cancelled_columns.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kPatience = 400ms;
constexpr size_t kKeptBytes = 64 << 10;

struct AskCancelled {
  static constexpr net::MessageKind kKind = 56;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = CancelledColumns::Columns;
  Version version = 0;
};

}  // namespace

CancelledColumns::CancelledColumns(net::Rpc& rpc, std::function<Columns(Version)> for_peer)
    : rpc_(rpc), flights_(rpc.env(), [](const Columns& all) { return all.size(); }, kKeptBytes) {
  rpc.serve<AskCancelled>(
      [for_peer = std::move(for_peer)](NodeId, AskCancelled ask) { return for_peer(ask.version); });
}

std::shared_ptr<const CancelledColumns::Columns> CancelledColumns::get(
    const versions::Location& location, absl::FunctionRef<Columns()> find) {
  return flights_.get(location.version, [&] {
    const NodeId merger = location.merger().value_or(rpc_.self());
    if (merger == rpc_.self() || location.is_away(merger) || rpc_.is_unreachable(merger))
      return find();
    try {
      return rpc_.call(merger, AskCancelled{location.version}, kPatience);
    } catch (const Error&) {
      return find();
    }
  });
}

}  // namespace tidecp::node
