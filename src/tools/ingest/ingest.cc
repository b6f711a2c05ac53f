#include "tools/ingest/ingest.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <ranges>
#include <set>
#include <thread>

#include "tools/ingest/source.h"

namespace tidecp::ingest {
namespace {

// A small file spends its time waiting for acknowledgements, so many go at once. But each holds its
// rows in memory, up to two full batches, so a file counts by its size up to that of a large one.
constexpr uint64_t kLargeBytes = 2 << 20;
constexpr size_t kLargeJobs = 16;

// Writers of a pipe that come before it is read again cannot be told apart.
constexpr Duration kPipePoll = 10ms;

// Lets files begin in turn, as far as their sizes allow.
class Room {
 public:
  void enter(uint64_t bytes) {
    const std::lock_guard turn(turn_);
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [&] { return taken_ + weight(bytes) <= kLargeJobs * kLargeBytes; });
    taken_ += weight(bytes);
  }

  void leave(uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    taken_ -= weight(bytes);
    freed_.notify_one();
  }

 private:
  static uint64_t weight(uint64_t bytes) { return std::min(bytes, kLargeBytes); }

  std::mutex turn_;
  std::mutex mutex_;
  std::condition_variable freed_;
  uint64_t taken_ = 0;
};

// Calls `work` with each number below `count`, on up to `threads` threads.
void for_each_index(size_t count, size_t threads, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> jobs;
  while (jobs.size() < std::min(threads, count) && next < count) {
    jobs.emplace_back([&] {
      for (size_t i; (i = next++) < count;) work(i);
    });
  }
}

// Both the names and the times must say so, since copying mixes up times. Dates rise, and the
// numbers of a rotation fall.
bool is_rotated_before(const Watched& file, const Watched& next) {
  if (file.log != next.log || file.is_live || file.stamp.written >= next.stamp.written)
    return false;
  if (next.is_live) return true;
  const auto unpacked = [](std::string_view path) {
    return path.substr(0, path.size() - (path.ends_with(".gz") ? 3 : 0));
  };
  const std::string_view name = unpacked(file.path);
  const std::string_view next_name = unpacked(next.path);
  constexpr size_t kDateDigits = 6;
  const bool is_dated = name.size() > file.log.size() + kDateDigits;
  return name.size() == next_name.size() && (is_dated ? name < next_name : name > next_name);
}

class Ingest {
 public:
  Ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report)
      : plan_(plan),
        watcher_(watcher),
        destination_(destination),
        report_(report),
        seams_(plan.options) {}

  void pass(const std::atomic<bool>& stop) {
    send(find_due(false), stop);
    for (const auto& [id, source] : sources_) {
      if (source.is_caught_up()) watcher_.caught_up(source.file(), source.can_be_let_go());
    }
  }

  bool can_go_on() const {
    return std::ranges::none_of(sources_ | std::views::values, &Source::ends_following);
  }

  // Until the next pass is due.
  void rest() const {
    const auto sources = sources_ | std::views::values;
    const Duration nap =
        std::ranges::any_of(sources, &Source::is_followed_pipe) ? kPipePoll : plan_.poll;
    const Time end = std::chrono::steady_clock::now() + plan_.poll;
    do {
      std::this_thread::sleep_for(nap);
    } while (std::chrono::steady_clock::now() < end &&
             std::ranges::none_of(sources, &Source::has_next_writer));
  }

  // A follower that is stopped finishes the files that the next one would not find.
  void finish() {
    std::vector<Source*> due = find_due(true);
    std::vector<Source*> pipes;
    std::ranges::copy_if(due, std::back_inserter(pipes), &Source::can_be_drained);
    std::erase_if(due, [](const Source* source) { return !source->file().is_rotated; });
    std::ranges::for_each(due, &Source::finish);
    send(due, false);
    for (Source* const source : due) {
      if (!source->is_caught_up()) source->fail("it was rotated away, and not all of it is sent");
    }
    if (!pipes.empty()) send(pipes, false);
    // A stream that was under way may have had another writer's behind it.
    if (std::ranges::any_of(pipes, &Source::can_be_drained)) send(pipes, false);
    for (auto& [id, source] : sources_) {
      if (source.end_waiting()) send({&source}, false);
    }
    for (auto& [id, source] : sources_) source.fail_if_undrained();
    for (auto& [id, source] : sources_) source.fail_if_unreadable();
    // To settle these now would send twice the start of a log that is being joined to the file.
    for (auto& [id, source] : sources_) {
      if (!source.file().is_rotated) source.fail_if_held();
    }
  }

 private:
  using Openings = std::map<const Source*, std::vector<Entry>>;

  void send(const std::vector<Source*>& due, const std::atomic<bool>& stop) {
    cluster_failed_ = false;
    if (std::ranges::any_of(due, &Source::starts_anew) && !learn_starts()) return;
    const Openings later = name_later_logs(due);
    if (!due.empty()) find_short_logs();
    const std::vector<std::vector<Source*>> waves = into_waves(due);
    for (const auto& [source, opening] : later) {
      if (!names_.contains(source)) starts_.openings.emplace(opening.front().name, opening);
    }
    find_waiting_logs();
    visit(waves.front(), stop);
    if (!waves.front().empty() && !names_.empty() && !cluster_failed_ && !stop) {
      cluster_failed_ = !learn_starts();
    }
    for (const std::vector<Source*>& wave : waves | std::views::drop(1)) visit(wave, stop);
    starts_.unfinished = std::exchange(starts_.pending, {});
    for (const auto& [source, name] : names_) {
      if (!source->is_blocked()) starts_.unfinished.erase(name);
    }
    std::vector<Source*> blocked;
    std::ranges::copy_if(due, std::back_inserter(blocked), &Source::is_blocked);
    find_waiting_logs();
    visit(blocked, stop);
    if (!plan_.follow && !cluster_failed_) {
      doubt_short_successors(due);
      for (Source* const source : blocked) {
        if (stop || !source->is_blocked()) continue;
        source->fail(
            "it has the rows of a log that still waits, so the rest is left for a later run");
      }
    }
    names_.clear();
    starts_.few.clear();
    starts_.shorts.clear();
    starts_.openings.clear();
    starts_.unfinished.clear();
    starts_.pieces.stop_looking();
  }

  std::vector<Source*> find_due(bool is_last) {
    std::vector<Watched> files = watcher_.files(is_last);
    std::map<FileId, Edges> edges = seams_.join(files);
    std::vector<Source*> due;
    std::set<FileId> wanted;
    for (Watched& file : files) {
      if (!file.is_wanted) continue;
      if (!plan_.follow) report_.add({.expected_bytes = file.stamp.bytes});
      const FileId id = file.id;
      wanted.insert(id);
      Source& source =
          sources_.try_emplace(id, plan_, starts_, destination_, report_).first->second;
      source.found(std::move(file), std::move(edges[id]));
      if (source.is_ready()) {
        if (!source.is_closed()) due.push_back(&source);
      } else if (is_last || !plan_.follow) {
        source.fail(
            "its first line may belong to the file before it, which is still being written");
      }
    }
    // A pipe outlives its name.
    for (auto& [id, source] : sources_) {
      if (wanted.contains(id) || !source.is_in_use()) continue;
      wanted.insert(id);
      if (!source.is_closed()) due.push_back(&source);
    }
    std::erase_if(sources_, [&](const auto& it) { return !wanted.contains(it.first); });
    return due;
  }

  // A follower waits for the cluster, however long it is away.
  bool learn_starts() {
    try {
      starts_.learn(destination_, plan_.upload.sensor);
      return true;
    } catch (const Error& error) {
      if (!plan_.follow || error.code() != Code::kUnavailable) throw;
      report_.say(fmt::format("waiting: {}", error.what()));
      return false;
    }
  }

  // A rotated file may end with the very flows that are all that the next file of its log has, or
  // all that the last one has so far. Returns how those files begin, since a follower may judge the
  // end of a file long after the pass in which it began them.
  Openings name_later_logs(const std::vector<Source*>& due) {
    const auto recency = [](const Source* it) {
      return std::tie(it->file().is_live, it->file().stamp.written, it->file().path);
    };
    std::map<std::string_view, std::vector<const Source*>> logs;
    for (const auto& [id, source] : sources_) logs[source.file().log].push_back(&source);
    for (auto& [log, files] : logs) std::ranges::sort(files, {}, recency);
    std::map<const Source*, std::vector<Source*>> rotated;
    for (Source* const source : due) {
      const std::vector<const Source*>& files = logs.at(source->file().log);
      const auto next = std::ranges::upper_bound(files, recency(source), {}, recency);
      if (next == files.end()) continue;
      rotated[files.back()].push_back(source);
      if ((*next)->file().stamp.bytes <= kFewFlowsBytes || source->holds_entries()) {
        rotated[*next].push_back(source);
      }
    }
    Openings openings;
    for (const auto& [later, earlier] : rotated) {
      const auto glance = later->glance();
      if (!glance) continue;
      for (Source* const source : earlier) source->precede(*glance);
      openings.emplace(later, glance->opening);
    }
    return openings;
  }

  static bool is_of_one_second(const std::vector<Entry>& entries) {
    return std::ranges::adjacent_find(entries, std::not_equal_to(), &Entry::seconds) ==
           entries.end();
  }

  void find_short_logs() {
    for (auto& [id, source] : sources_) {
      const std::vector<Entry>& entries = source.few_flows();
      if (entries.empty()) continue;
      starts_.few.emplace(entries.front().name, entries);
      if (!is_of_one_second(entries)) continue;
      const Watched& file = source.file();
      starts_.shorts.emplace(entries.front().name,
                             ShortLog{entries, {file.log, file.stamp.written}});
    }
  }

  void find_waiting_logs() {
    starts_.waiting.clear();
    for (const auto& [id, source] : sources_) {
      if (source.waiting().empty()) continue;
      starts_.known.insert(source.waiting().front().name);
      starts_.waiting.emplace(source.waiting().front().name, source.waiting());
    }
  }

  // A file that equals the start of another passes for an old copy of it. But a log has no old copy
  // of a file that was rotated before it.
  void doubt_short_successors(const std::vector<Source*>& due) {
    std::multimap<uint64_t, const Source*> alike;
    for (Source* const source : due) {
      if (const auto name = names_.find(source); name != names_.end()) {
        alike.emplace(name->second, source);
      }
    }
    for (Source* const source : due) {
      const std::vector<Entry>& few = source->few_flows();
      if (few.empty() || !is_of_one_second(few)) continue;
      const auto [first, last] = alike.equal_range(few.front().name);
      for (const auto& [name, other] : std::ranges::subrange(first, last)) {
        if (!is_rotated_before(other->file(), source->file())) continue;
        const auto start = other->glance();
        if (!start || start->opening.size() <= few.size() || !begins_with(start->opening, few)) {
          continue;
        }
        source->fail_in_part(fmt::format(
            "its rows equal the first of {}, and count only once. If it is no old copy of that, "
            "send it under another --sensor than {}",
            other->file().path, plan_.upload.sensor));
        break;
      }
    }
  }

  // Files that begin alike go one after another, the shortest first. An older copy then ends where
  // a receipt does, and so can be checked at every later run. New files go after the known ones,
  // of which they may be pieces. The first wave has the short files that show no entry. If such a
  // file has one that lacks its line ending, only the cluster can then tell its name.
  std::vector<std::vector<Source*>> into_waves(const std::vector<Source*>& due) {
    std::vector<std::optional<Source::Glance>> glances(due.size());
    if (due.size() > 1) {
      for_each_index(due.size(), kLargeJobs, [&](size_t i) {
        if (due[i]->starts_anew()) glances[i] = due[i]->glance();
      });
    }
    std::map<uint64_t, std::multimap<uint64_t, size_t>> alike;
    for (size_t i = 0; i < due.size(); ++i) {
      if (!glances[i]) continue;
      const uint64_t name = glances[i]->opening.front().name;
      alike[name].emplace(glances[i]->bytes, i);
      names_.emplace(due[i], name);
      if (!starts_.known.contains(name)) starts_.pieces.look_for(glances[i]->opening);
      starts_.openings.emplace(name, glances[i]->opening);
    }
    std::vector<size_t> wave_of(due.size());
    size_t known_waves = 0;
    for (const auto& [name, files] : alike) {
      if (starts_.known.contains(name)) known_waves = std::max(known_waves, files.size());
    }
    for (const auto& [name, files] : alike) {
      size_t wave = starts_.known.insert(name).second ? known_waves : 0;
      starts_.pending.insert(name);
      for (const auto& [bytes, i] : files) wave_of[i] = wave++;
    }
    // A JSON array begins with another name once it has more than one row.
    for (size_t i = 0; i < due.size(); ++i) {
      const uint64_t name_alone = glances[i] ? glances[i]->opening.front().name_alone : 0;
      const auto alone = name_alone == 0 ? alike.end() : alike.find(name_alone);
      if (alone != alike.end()) wave_of[i] += wave_of[alone->second.rbegin()->second] + 1;
    }
    std::vector<std::vector<Source*>> waves(1);
    for (size_t i = 0; i < due.size(); ++i) {
      const uint64_t bytes = due[i]->file().stamp.bytes;
      const bool goes_first = !glances[i] && due[i]->starts_anew() && due[i]->file().is_regular &&
                              bytes > 0 && bytes <= kFewFlowsBytes;
      const size_t wave = goes_first ? 0 : wave_of[i] + 1;
      waves.resize(std::max(waves.size(), wave + 1));
      waves[wave].push_back(due[i]);
    }
    return waves;
  }

  void visit(const std::vector<Source*>& due, const std::atomic<bool>& stop) {
    Room room;
    for_each_index(due.size(), plan_.upload.jobs, [&](size_t i) {
      const uint64_t bytes = due[i]->file().stamp.bytes;
      room.enter(bytes);
      if (!stop && !cluster_failed_ && due[i]->visit(stop)) cluster_failed_ = true;
      room.leave(bytes);
    });
  }

  const Plan& plan_;
  Watcher& watcher_;
  Destination& destination_;
  Report& report_;
  Seams seams_;
  std::atomic<bool> cluster_failed_ = false;
  Starts starts_;
  std::map<const Source*, uint64_t> names_;  // Of the logs that this pass began.
  std::map<FileId, Source> sources_;
};

}  // namespace

Totals ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report,
              const std::atomic<bool>& stop) {
  Ingest ingest(plan, watcher, destination, report);
  for (ingest.pass(stop); plan.follow && !stop && ingest.can_go_on(); ingest.pass(stop)) {
    ingest.rest();
  }
  if (plan.follow) ingest.finish();
  return report.finish();
}

}  // namespace tidecp::ingest
