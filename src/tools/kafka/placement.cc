#include "tools/kafka/placement.h"

#include <future>

#include "tools/kafka/topic.h"

namespace tidecp::kafka {
namespace {

// All partitions are fetched at once, and few of their messages are wanted.
Source for_samples(Source source) {
  source.settings["queued.min.messages"] = "128";
  source.settings["fetch.message.max.bytes"] = "65536";
  source.settings.erase("max.partition.fetch.bytes");  // Its other name.
  return source;
}

}  // namespace

void Placement::sample_topic(int32_t partitions) {
  const Time fetched = std::chrono::steady_clock::now();
  const std::scoped_lock lock(sampling_);
  if (is_scattered_ || last_sampling_ > fetched) return;
  const Time began = std::chrono::steady_clock::now();
  if (!client_) client_.emplace(for_samples(source_));
  if (std::ssize(samples_) < partitions) {
    const std::map<int32_t, Cursor> cursors = stored_cursors(source_, run_);
    for (auto number = static_cast<int32_t>(samples_.size()); number < partitions; ++number) {
      samples_.push_back({.next = cursors.contains(number) ? cursors.at(number).context : 0});
    }
  }
  std::vector<std::future<void>> work;
  for (int32_t number = 0; number < partitions; ++number) {
    if (samples_[number].messages >= run_.policy.sample_messages) continue;
    work.push_back(std::async(std::launch::async, &Placement::sample_partition, this, number,
                              partitions, std::ref(samples_[number])));
  }
  for (std::future<void>& it : work) it.get();
  last_sampling_ = began;
}

// Takes both ends of what is new, since the producer's settings may have changed in between.
void Placement::sample_partition(int32_t partition, int32_t partitions, Sample& sample) {
  Fetcher fetcher(*client_, partition);
  const Fetcher::Range range = fetcher.range();
  const int64_t size = run_.policy.sample_messages;
  const int64_t begin = std::max(range.begin, sample.next);
  for (const int64_t from : {begin, std::max(begin + size, range.end - size)}) {
    if (from >= range.end || is_scattered_) break;
    fetcher.scan(from, [&](const Fetcher::Item& item) {
      if (item.kind != Fetcher::Item::Kind::kMessage) return false;
      ++sample.messages;
      if (is_scattered(partition, partitions, item.message)) return false;
      const std::scoped_lock lock(homes_mutex_);
      if (homes_.try_emplace(std::string(item.message.key), partition).first->second != partition) {
        report(partition, item.message.offset);
      }
      return item.message.offset + 1 < std::min(from + size, range.end);
    });
  }
  sample.next = range.end;
}

bool Placement::is_scattered(int32_t partition, int32_t partitions, const Message& message) {
  if (is_scattered_ || partitions <= 1) return is_scattered_;
  if (message.key.empty() ||
      std::ranges::count(usual_partitions(message.key, partitions), partition) == 0) {
    report(partition, message.offset);
  }
  return is_scattered_;
}

void Placement::note_record(const parsers::Row& row, int32_t partition, int64_t offset) {
  constexpr size_t kMaxConnections = 1 << 19;
  if (is_scattered_ || row.sighting->src_port == 0) return;
  const std::scoped_lock lock(homes_mutex_);
  if (connections_.size() == kMaxConnections) connections_.clear();
  const Seen own{partition, row.sighting->start, row.ends.src_is_first};
  const Seen& first =
      connections_.try_emplace(hash(Key{row.ends.key, row.sighting->device}), own).first->second;
  // Equal rows each count, wherever they are.
  if (first.partition != partition &&
      (first.start != own.start || first.src_is_first != own.src_is_first))
    report(partition, offset);
}

void Placement::report(int32_t partition, int64_t offset) {
  if (is_scattered_.exchange(true)) return;
  run_.report.say(fmt::format(
      "topic {}, partition {}: offset {} was not placed by its exporter, so a connection's records "
      "may be "
      "in any partition. Those that do not show its beginning are stored as unsure. Key the "
      "messages by exporter",
      source_.topic, partition, offset));
}

}  // namespace tidecp::kafka
