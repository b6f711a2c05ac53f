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
class BrokenRuns {
 public:
  explicit BrokenRuns(const Policy& policy) : policy_(policy) {}

  void update(int32_t number, const Partition& partition) {
    had_flows_ |= partition.had_flows();
    const Stream::Progress now_at = partition.progress();
    const Stream::Progress before = std::exchange(progress_[number], now_at);
    if (now_at.flow_rows != before.flow_rows || length() == 0) since_ = now();
  }

  void keep_only(const std::set<int32_t>& own) {
    std::erase_if(progress_, [&](const auto& it) { return !own.contains(it.first); });
  }

  uint64_t length() const {
    uint64_t sum = 0;
    for (const auto& [number, it] : progress_) sum += it.broken_since;
    return sum;
  }

  bool has_read_nothing() const { return !had_flows_ && length() > 0; }

  // As in a topic of Zeek's DNS log. A mixed one, such as Suricata's, may begin so for minutes.
  bool has_only_others() const {
    return !had_flows_ &&
           std::ranges::any_of(progress_, [](const auto& it) { return it.second.other_rows > 0; });
  }

  // A topic that has given flows may have a few strays among its messages.
  bool have_lasted() const {
    return (has_read_nothing() || length() > policy_.listed_faults) &&
           now() > since_ + policy_.fault_interval;
  }

  void throw_if_unreadable(std::string_view topic) const {
    if (has_read_nothing() || have_lasted()) {
      throw Error(
          Code::kInvalid,
          "cannot read topic {}: its last {} rows are all broken. They are read again by the "
          "next run",
          topic, length());
    }
    if (has_only_others()) {
      throw Error(Code::kInvalid,
                  "cannot read topic {}: no row is a connection with a port; --all-records and "
                  "--portless send the others",
                  topic);
    }
  }

 private:
  const Policy& policy_;
  std::map<int32_t, Stream::Progress> progress_;
  bool had_flows_ = false;
  Time since_ = now();
};

}  // namespace

void consume(const Source& source, const Run& run, const std::atomic<bool>& stop) {
  using enum Partition::Order;
  std::string name = group_name(source);
  std::optional<Group> group(std::in_place, source, name);
  Placement placement(source, run);
  Lookout lookout(source, run, placement);
  std::map<size_t, Client> clients;
  std::map<int32_t, Partition> partitions;
  const absl::Cleanup end_together = [&] {
    for (auto& [number, partition] : partitions) partition.tell(kDrop);
  };

  std::set<int32_t> own;
  BrokenRuns broken(run.policy);
  const Time end_of_patience = now() + source.patience;
  Time deadline = end_of_patience;
  for (Time last_commit; !stop || !partitions.empty();) {
    if (source.cluster && name != group_name(source)) {
      name = group_name(source);
      group.emplace(source, name);
    }
    if (const std::set<int32_t>& dealt = group->poll(100ms); dealt != own) {
      own = dealt;
      broken.keep_only(own);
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
      if (own.contains(number)) broken.update(number, partition);
      has_caught_up &= partition.has_caught_up();
      it = partition.has_ended() ? partitions.erase(it) : std::next(it);
    }
    if (has_caught_up && broken.have_lasted()) break;
    if (has_caught_up && broken.has_only_others() && now() > end_of_patience) break;
    // The others take over from a consumer that cannot reach the cluster. It goes on trying.
    group->set_member(
        std::ranges::none_of(partitions, [](const auto& it) { return it.second.is_cut_off(); }));
    for (const int32_t number : own) {
      if (stop) break;
      Client& client = clients.try_emplace(number % run.policy.clients, source).first->second;
      partitions.try_emplace(number, source, run, placement, lookout, client, number);
    }
    if (now() > last_commit + run.policy.commit_interval) {
      group->commit(offsets);
      last_commit = now();
    }
  }

  broken.throw_if_unreadable(source.topic);
  if (!group->obstacle().empty() || now() > deadline) {
    throw Error(Code::kUnavailable, "cannot read topic {}: {}", source.topic,
                group->obstacle().empty() ? "the brokers do not answer" : group->obstacle());
  }
}

}  // namespace tidecp::kafka
