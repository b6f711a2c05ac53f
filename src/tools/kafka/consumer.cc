#include "tools/kafka/consumer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <random>

#include "tools/kafka/partition.h"

namespace tidecp::kafka {
namespace {

// Each cluster has a group of its own, since each needs all partitions. So has a copy, which
// differs from its original only in its newest id. A dry run must take no partition from them.
std::string group_name(const Source& source) {
  if (source.cluster && source.settings.contains("group.id")) return source.settings.at("group.id");
  return fmt::format(
      "tidecp-{}-{}-{}", source.sensor, source.topic,
      source.cluster ? source.cluster() : fmt::format("dry-{}", std::random_device()()));
}

Time now() { return std::chrono::steady_clock::now(); }

// Notices a consumer whose latest rows are all broken, as in a topic of some other format.
class BrokenRun {
 public:
  explicit BrokenRun(const Policy& policy) : policy_(policy) {}

  void update(const parsers::Tally& tally) {
    // Rows that are left out for what they are do not show that flows can be read.
    const uint64_t flows = tally.rows() - tally.broken - tally.others - tally.portless - tally.zeros;
    if (std::exchange(flows_, flows) != flows) broken_before_ = tally.broken;
    if (length_ == 0 || tally.broken == broken_before_) since_ = now();
    length_ = tally.broken - broken_before_;
  }

  // A topic that has given flows may have a few strays among its messages.
  bool is_telling(bool had_flows) const {
    return length_ > (had_flows || flows_ > 0 ? policy_.listed_faults : 0);
  }
  bool has_lasted() const { return now() > since_ + policy_.fault_interval; }
  uint64_t length() const { return length_; }

 private:
  const Policy& policy_;
  uint64_t flows_ = 0;
  uint64_t broken_before_ = 0;
  uint64_t length_ = 0;
  Time since_;
};

}  // namespace

void consume(const Source& source, const Run& run, const std::atomic<bool>& stop) {
  using enum Partition::Order;
  std::string name = group_name(source);
  std::optional<Group> group(std::in_place, source, name);
  std::map<size_t, Client> clients;
  std::map<int32_t, Partition> partitions;
  const absl::Cleanup end_together = [&] {
    for (auto& [number, partition] : partitions) partition.tell(kDrop);
  };

  std::set<int32_t> own;
  BrokenRun broken(run.policy);
  bool had_flows = false;
  Time deadline = now() + source.patience;
  for (Time last_commit; !stop || !partitions.empty();) {
    if (source.cluster && name != group_name(source)) {
      name = group_name(source);
      group.emplace(source, name);
    }
    if (const std::set<int32_t>& dealt = group->poll(100ms); dealt != own) {
      own = dealt;
      run.report.say(
          fmt::format("topic {}: reading partitions [{}]", source.topic, fmt::join(own, ", ")));
    }
    if (group->has_share()) deadline = Time::max();
    if (now() > deadline) break;
    std::map<int32_t, int64_t> offsets;
    bool has_caught_up = true;
    for (auto it = partitions.begin(); it != partitions.end();) {
      auto& [number, partition] = *it;
      partition.tell(!own.contains(number) ? kDrop : stop ? kFinish : kCarry);
      if (own.contains(number) && partition.next_offset() >= 0)
        offsets[number] = partition.next_offset();
      had_flows |= partition.had_flows();
      has_caught_up &= partition.has_caught_up();
      it = partition.has_ended() ? partitions.erase(it) : std::next(it);
    }
    broken.update(run.report.totals().tally);
    if (has_caught_up && broken.is_telling(had_flows) && broken.has_lasted()) break;
    // The others take over from a consumer that cannot reach the cluster. It goes on trying.
    group->set_member(
        std::ranges::none_of(partitions, [](const auto& it) { return it.second.is_cut_off(); }));
    for (const int32_t number : own) {
      if (stop) break;
      Client& client = clients.try_emplace(number % run.policy.clients, source).first->second;
      partitions.try_emplace(number, source, run, client, number);
    }
    if (now() > last_commit + run.policy.commit_interval) {
      group->commit(offsets);
      last_commit = now();
    }
  }

  if (broken.is_telling(had_flows)) {
    throw Error(Code::kInvalid,
                "cannot read topic {}: its last {} rows are all broken. They are read again by the "
                "next run",
                source.topic, broken.length());
  }
  if (!group->obstacle().empty() || now() > deadline) {
    throw Error(Code::kUnavailable, "cannot read topic {}: {}", source.topic,
                group->obstacle().empty() ? "the brokers do not answer" : group->obstacle());
  }
}

}  // namespace tidecp::kafka
