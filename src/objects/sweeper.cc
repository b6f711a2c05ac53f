#include "objects/sweeper.h"

#include <spdlog/spdlog.h>

#include "objects/messages.h"

namespace tidecp::objects {
namespace {

constexpr Duration kPeriod = 1s;

// A fragment that was written to more lately is most likely about to be recorded.
constexpr Duration kStrayAfter = 3s;

}  // namespace

Sweeper::Sweeper(const Site& site, Shelf& shelf) : site_(site), env_(site.env()), shelf_(shelf) {
  site.rpc.serve<HasStrays>([this](NodeId, HasStrays) { return has_strays_ = true; });
  site.rpc.serve<AskUse>([&site](NodeId, AskUse ask) {
    std::erase_if(ask.objects, [&](ObjectId object) { return !site.uses.is_reading(object); });
    return AskUse::Reply{std::move(ask.objects),
                         site.uses.oldest_era(site.ledger.consensus().applied_index())};
  });
}

void Sweeper::start() {
  env_.spawn([this] {
    for (;; env_.sleep(kPeriod)) {
      try {
        if (site_.has_arrived()) delete_fragments();
      } catch (const Error& error) {
        spdlog::warn("cannot delete a fragment: {}", error.what());
      }
      try {
        if (site_.has_arrived() && site_.steward() == site_.rpc.self()) free_objects();
      } catch (const Error& error) {
        spdlog::debug("could not free objects: {}", error.what());
      }
    }
  });
}

void Sweeper::delete_fragments() {
  const ledger::ObjectBook& book = site_.state().objects;
  std::set<ObjectId> live;
  for (const Receipt& receipt : std::views::values(book.receipts)) live.insert(receipt.id);
  const bool has_strays = shelf_.keep_only([&](ObjectId id) { return live.contains(id); },
                                           book.oldest_era, env_.now() - kStrayAfter);
  const std::optional<NodeId> steward = site_.steward();
  if (has_strays && steward) net::Calls<HasStrays>(site_.rpc).add(*steward, {});
}

std::vector<ObjectId> Sweeper::find_unnamed() {
  const ledger::ObjectNames named = named_objects(site_.state());
  std::map<ObjectId, Time> before = std::exchange(unnamed_since_, {});
  std::vector<ObjectId> due;
  for (const ObjectId object : std::views::keys(site_.state().objects.receipts)) {
    if (named.contains(object)) continue;
    const Time since = before.try_emplace(object, env_.now()).first->second;
    unnamed_since_[object] = since;
    if (env_.now() >= since + site_.policy.grace) due.push_back(object);
  }
  return due;
}

// A node that is away holds nothing back. Its reads then get kGone, and its writes are refused.
void Sweeper::free_objects() {
  ledger::FreeObjects record{find_unnamed(), site_.ledger.consensus().applied_index()};
  if (!std::exchange(has_strays_, false) && record.objects.empty()) return;
  std::vector<std::pair<NodeId, AskUse>> requests;
  for (const NodeId node : std::views::keys(site_.state().roster.members)) {
    if (!site_.is_away(node)) requests.emplace_back(node, AskUse{record.objects});
  }
  Failures failures;
  const IsAway is_away = site_.is_away_since(record.oldest_era);
  for (const auto& [node, use] : call_all(site_.rpc, is_away, std::move(requests), failures)) {
    for (const ObjectId object : use.open) std::erase(record.objects, object);
    record.oldest_era = std::min(record.oldest_era, use.oldest_era);
  }
  if (failures.nodes.count_in(NodeSet(*site_.state().work.workers)) > 0) return;
  if (!record.objects.empty() || record.oldest_era > site_.state().objects.oldest_era) {
    site_.ledger.propose(record);
  }
}

}  // namespace tidecp::objects
