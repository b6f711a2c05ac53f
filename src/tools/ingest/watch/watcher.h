#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "tools/ingest/send/plan.h"
#include "tools/ingest/send/report.h"
#include "tools/ingest/watch/last_marks.h"
#include "tools/ingest/watch/link_moves.h"
#include "tools/ingest/watch/watched.h"

namespace tidecp::ingest {

// A watcher keeps up to this many files open. The other half is for the jobs.
size_t half_of_file_limit();

// Keeps hold of the files under a plan's paths, and of those that rotation makes of them. For a
// follower it looks on a thread of its own, so that no wait for the cluster lets a log slip away.
// Borrows what it is given. Thread-safe.
class Watcher {
 public:
  Watcher(const Plan& plan, Report& report);

  // In order of name. A follower's are as of now, and a lost life is among them once.
  std::vector<Watched> files(bool is_last = false);

  // The pipes that it has found since the last call. It has begun to empty each.
  std::vector<std::shared_ptr<Pipe>> take_pipes();

  // Notes that all of `file` has been dealt with. If `is_closed`, it need not be kept open.
  void caught_up(const Watched& file, bool is_closed);

  // The paths of the wanted files that have more than that, and of the pipes.
  std::vector<std::string> behind();

 private:
  struct Item : Watched {
    size_t order = 0;
    uint64_t listed_in = 0;  // The number of a listing.
    Time listed_at;
    Time changed_at;
    bool is_seen = false;     // `mark` and `head` go with `stamp`.
    bool is_old = false;      // It lay beside a followed log from the start.
    bool is_adopted = false;  // Its content or its past showed whose it is, and its name did not.
    bool is_closed = false;
    bool has_grown = false;  // Between two looks.
    std::optional<Stamp> caught_up_at;
    std::string released_path;  // Where it lay when it was closed, being done.

    bool is_done() const { return !is_wanted || (is_closed && caught_up_at == stamp); }
  };

  struct Truncated {
    Watched life;
    Time at;
    bool has_unseen_write = false;  // So it may have held more than any copy.
  };

  void look(bool is_last);
  bool list();
  std::vector<Found> find_siblings(const std::vector<Found>& listed) const;
  void note_siblings_of_targets(const std::vector<Found>& listed);
  void join_dated_targets(const std::vector<Found>& listed);
  void check_link(const Found& link);
  bool find_unseen_life(Item& log, const Watched& next, const LastMarks::Life& last);
  void check_for_unseen_life(const Item& log, const Watched& next);
  void open_pipes(const std::vector<Found>& listed);
  Item& note(const Found& file);
  bool refresh(Item& item);
  bool is_being_filled(Item& item, const Handle& handle);
  const Item* find_copy(const Watched& life);
  void settle_truncations(bool is_last);
  void want_new_siblings();
  void let_go();
  void release_handles();
  void hold_back(const std::string& path, std::string_view cause);
  void fail(const std::string& path, std::string_view cause);

  const Plan& plan_;
  Report& report_;
  const std::chrono::system_clock::time_point began_ = std::chrono::system_clock::now();
  const size_t max_handles_;
  std::mutex mutex_;
  std::map<FileId, Item> items_;
  size_t handles_ = 0;
  uint64_t listings_ = 0;
  std::vector<Truncated> truncated_;
  std::vector<Watched> lost_;
  std::set<std::string> unreadable_;
  std::map<FileId, std::shared_ptr<Pipe>> pipes_;
  std::vector<std::shared_ptr<Pipe>> new_pipes_;
  std::set<FileId> refused_pipes_;
  std::optional<LastMarks> last_marks_;
  std::optional<LinkMoves> link_moves_;
  std::map<std::string, std::string> targets_;  // Of the followed links, at the last listing.
  std::jthread thread_;
};

}  // namespace tidecp::ingest
