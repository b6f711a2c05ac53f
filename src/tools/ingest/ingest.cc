#include "tools/ingest/ingest.h"

#include <algorithm>
#include <condition_variable>
#include <list>
#include <thread>

#include "tools/ingest/logs/old_names.h"
#include "tools/ingest/pipe_source.h"
#include "tools/ingest/series/years.h"

namespace tidecp::ingest {
namespace {

constexpr Duration kPipePoll = 10ms;

// A small file spends its time waiting for acknowledgements, so many go at once. But each holds its
// rows in memory, up to two full batches, so a file counts by its size up to that of a large one.
constexpr uint64_t kLargeBytes = 2 << 20;
constexpr size_t kLargeJobs = 16;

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

// Files that begin with the same record, and so go one after another, the longest first.
using Queue = std::vector<Source*>;

class Ingest {
 public:
  Ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report)
      : run_(plan, destination, report), plan_(plan), watcher_(watcher), seams_(plan.options) {}

  // A restore of the cluster may undo a pass, and the files are then sent again.
  void send_once(const std::atomic<bool>& stop) {
    look(false);
    if (sources_.empty() && pipes_.empty()) return;
    refresh();
    for (bool is_due = true; (is_due || !pipes_.empty()) && !stop;) {
      pass(is_due ? files() : Queue(), false, stop);
      if (cluster_failed_) break;
      is_due = refresh();
      while (!is_due && !has_due_pipe() && !pipes_.empty() && !stop) nap();
    }
    if (!cluster_failed_) run_.turns.end();
    conclude();
  }

  // A restore that comes during a pass shows at the next, which an idle follower does not wait for.
  void follow(const std::atomic<bool>& stop) {
    for (bool may_be_undone = false; !stop && !has_given_up_; rest(stop)) {
      look(false);
      if (due_files().empty() && !has_due_pipe()) {
        const std::optional<bool> is_same = may_be_undone ? run_.catalog.is_current() : true;
        may_be_undone = !is_same;
        if (is_same.value_or(true)) continue;
      }
      refresh();
      pass(due_files(), false, stop);
      may_be_undone = true;
    }
    finish();
  }

 private:
  // A follower that is stopped finishes the files that the next one would not find, and the pipes.
  void finish() {
    const std::atomic<bool> never = false;
    look(true);
    for (PipeSource& pipe : pipes_) pipe.stop();
    Queue due = files();
    std::erase_if(due,
                  [](const Source* it) { return !it->file().is_rotated || it->can_be_let_go(); });
    for (; !due.empty() || has_due_pipe(); due.clear()) {
      refresh();
      pass(due, true, never);
    }
    for (Source* const source : files()) source->stop();
    conclude();
  }

  void conclude() {
    ShortCopies copies(plan_);
    for (Source* const source : files()) copies.collect(source->feed(), source, true);
    copies.settle(files());
    for (Source* const source : files()) source->conclude();
  }

  void look(bool is_last) {
    std::vector<Watched> found = watcher_.files(is_last);
    std::map<FileId, Edges> edges = seams_.join(found);
    std::set<FileId> wanted;
    all_.clear();
    for (Watched& file : found) {
      if (!file.is_wanted) continue;
      if (!plan_.follow) run_.report.add({.expected_bytes = file.stamp.bytes});
      const FileId id = file.id;
      wanted.insert(id);
      Source& source = sources_.try_emplace(id, run_).first->second;
      source.found(std::move(file), std::move(edges[id]));
      all_.push_back(&source);
      if (!source.is_ready() && (is_last || !plan_.follow)) {
        source.feed().fail(
            "its first line may belong to the file before it, which is still being written");
      }
    }
    std::erase_if(sources_, [&](const auto& it) { return !wanted.contains(it.first); });
    for (std::shared_ptr<Pipe>& pipe : watcher_.take_pipes()) {
      pipes_.emplace_back(run_, std::move(pipe));
    }
  }

  // Returns whether the cluster has resumed, and so may have lost rows.
  bool refresh() {
    if (!run_.catalog.refresh()) return false;
    for (Source* const source : all_) source->rewind();
    for (PipeSource& pipe : pipes_) pipe.recheck();
    return true;
  }

  void pass(const Queue& due, bool is_last, const std::atomic<bool>& stop) {
    cluster_failed_ = false;
    run_.forerunners.forget();
    for (const std::vector<Queue>& wave : into_waves(due)) visit(wave, is_last, stop);
    std::vector<PipeSource*> pipes;
    for (PipeSource& pipe : pipes_) {
      if (pipe.is_due()) pipes.push_back(&pipe);
    }
    for_each_index(pipes.size(), plan_.jobs, [&](size_t i) {
      if (!cluster_failed_ && pipes[i]->visit(stop)) cluster_failed_ = true;
    });

    ShortCopies copies(plan_);
    for (Source* const source : due) copies.collect(source->feed(), source, false);
    for (PipeSource* const pipe : pipes) copies.collect(*pipe->feed(), nullptr, false);
    copies.settle(all_);
    for (Source* const source : due) {
      if (source->is_caught_up()) watcher_.caught_up(source->file(), source->can_be_let_go());
    }
  }

  // New files go after the known ones, of which they may be excerpts.
  std::array<std::vector<Queue>, 2> into_waves(const Queue& due) {
    if (due.empty()) return {};
    for_each_index(due.size(), kLargeJobs, [&](size_t i) { due[i]->glance(); });
    std::vector<LogFile*> log_files;
    for (Source* const source : all_) log_files.push_back(&source->log_file());
    carry_years(log_files, plan_, run_.catalog);
    if (all_.size() > 1 && std::ranges::any_of(due, &Source::needs_place)) {
      for_each_index(all_.size(), kLargeJobs, [&](size_t i) { all_[i]->measure(); });
    }
    run_.neighbours.reset(log_files);
    const std::vector<bool> is_known = find_known(due);
    run_.series.arrange(log_files);

    std::array<std::vector<Queue>, 2> waves;
    std::map<uint64_t, std::pair<size_t, size_t>> places;  // By key, the wave and the queue in it.
    for (size_t i = 0; i < due.size(); ++i) {
      const std::vector<Record>& first = due[i]->log_file().first_records;
      const size_t own = is_known[i] ? 0 : 1;
      const auto [place, is_new] =
          places.try_emplace(first.empty() ? i : first.front().key, own, waves[own].size());
      if (is_new) waves[own].emplace_back();
      waves[place->second.first][place->second.second].push_back(due[i]);
    }
    for (std::vector<Queue>& wave : waves) {
      for (Queue& queue : wave) {
        std::ranges::stable_sort(queue, std::greater(),
                                 [](const Source* it) { return it->file().text_bytes; });
      }
      std::ranges::stable_sort(wave, {}, [&](const Queue& it) {
        const size_t rank = run_.series.rank(it.front()->log_file());
        const bool is_in_series = std::ranges::any_of(
            it, [&](const Source* source) { return run_.series.rank(source->log_file()) > 0; });
        return it.size() > 1 && is_in_series ? SIZE_MAX : rank;
      });
    }
    return waves;
  }

  // Whether the cluster seems to have the start of each file.
  std::vector<bool> find_known(const Queue& due) {
    std::vector<bool> is_known(due.size(), true);
    if (due.size() == 1 || plan_.by_name) return is_known;
    std::vector<Record> firsts;
    for (const Source* const source : due) {
      const std::vector<Record>& first = source->log_file().first_records;
      const auto timed =
          std::ranges::find_if(first, [](const Record& it) { return it.seconds > 0; });
      firsts.push_back(first.empty() ? Record() : first.front());
      if (timed != first.end()) firsts.back().seconds = timed->seconds;
    }
    run_.catalog.flag(firsts);
    const auto is_old = [&](const Record& it) {
      return it.counts() && run_.catalog.old_producers().contains(old_name(it, plan_.options));
    };
    for (size_t i = 0; i < due.size(); ++i) {
      is_known[i] =
          firsts[i].may_be_known || std::ranges::any_of(due[i]->log_file().first_records, is_old);
    }
    return is_known;
  }

  void visit(const std::vector<Queue>& wave, bool is_last, const std::atomic<bool>& stop) {
    for (const Queue& queue : wave) {
      if (queue.size() == 1) run_.series.announce(queue.front()->log_file());
    }
    Room room;
    for_each_index(wave.size(), plan_.jobs, [&](size_t i) {
      for (Source* const source : wave[i]) {
        const uint64_t bytes = source->file().stamp.bytes;
        run_.series.await_turn(source->log_file());
        room.enter(bytes);
        if (!stop && !cluster_failed_ && source->visit(is_last, stop)) cluster_failed_ = true;
        room.leave(bytes);
        run_.series.abandon(source->log_file());
      }
    });
  }

  void release_pipes() {
    for (PipeSource& pipe : pipes_) {
      pipe.release();
      has_given_up_ |= pipe.has_given_up();
    }
    pipes_.remove_if([](const PipeSource& it) { return it.is_over(); });
  }

  Queue files() const {
    Queue ready;
    std::ranges::copy_if(all_, std::back_inserter(ready), &Source::is_ready);
    return ready;
  }

  Queue due_files() const {
    Queue due;
    std::ranges::copy_if(all_, std::back_inserter(due), &Source::is_due);
    return due;
  }

  bool has_due_pipe() {
    release_pipes();
    return std::ranges::any_of(pipes_, &PipeSource::is_due);
  }

  // Until the next pass is due.
  void rest(const std::atomic<bool>& stop) {
    const Time end = std::chrono::steady_clock::now() + plan_.poll;
    while (std::chrono::steady_clock::now() < end && !stop && !has_due_pipe()) nap();
  }

  void nap() const { std::this_thread::sleep_for(std::min(plan_.poll, kPipePoll)); }

  Run run_;
  const Plan& plan_;
  Watcher& watcher_;
  Seams seams_;
  std::map<FileId, Source> sources_;
  Queue all_;  // In order of name.
  std::list<PipeSource> pipes_;
  std::atomic<bool> cluster_failed_ = false;
  bool has_given_up_ = false;
};

}  // namespace

Totals ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report,
              const std::atomic<bool>& stop) {
  Ingest ingest(plan, watcher, destination, report);
  plan.follow ? ingest.follow(stop) : ingest.send_once(stop);
  return report.finish();
}

}  // namespace tidecp::ingest
