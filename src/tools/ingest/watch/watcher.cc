#include "tools/ingest/watch/watcher.h"

#include <absl/strings/ascii.h>
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>

#include "tools/parsers/detect.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxListings = 4;  // In one look.

Time now() { return std::chrono::steady_clock::now(); }

bool is_deleted(const Handle& handle) try {
  return handle.status().st_nlink == 0;
} catch (const Error&) {
  return true;
}

// Whether a file was rotated into another folder, as by logrotate's olddir.
bool is_put_away(const std::string& from, const std::string& to) {
  const fs::path folder = fs::path(from).parent_path();
  const fs::path other = fs::path(to).parent_path();
  return folder != other && (log_of(to) != plain_path(to) || other.parent_path() == folder);
}

}  // namespace

size_t half_of_file_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur / 2 : 0;
}

Watcher::Watcher(const Plan& plan, Report& report)
    : plan_(plan), report_(report), max_handles_(half_of_file_limit()) {
  if (plan_.follow) last_marks_.emplace();
  look(false);
  if (!plan_.follow) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::condition_variable_any never;
    std::unique_lock lock(mutex_);
    while (!never.wait_for(lock, stop, plan_.poll, [&] { return stop.stop_requested(); })) {
      look(false);
    }
  });
}

std::vector<Watched> Watcher::files(bool is_last) {
  const std::lock_guard lock(mutex_);
  if (plan_.follow) look(is_last);
  std::multimap<size_t, const Item*> ordered;
  for (const auto& [id, item] : items_) ordered.emplace(item.order, &item);
  std::vector<Watched> files = std::exchange(lost_, {});
  for (const auto& [order, item] : ordered) {
    files.push_back(static_cast<const Watched&>(*item));
    files.back().awaits_copy = std::ranges::any_of(
        truncated_, [&](const Truncated& it) { return it.life.id == item->id; });
  }
  return files;
}

std::vector<std::shared_ptr<Pipe>> Watcher::take_pipes() {
  const std::lock_guard lock(mutex_);
  return std::exchange(new_pipes_, {});
}

void Watcher::caught_up(const Watched& file, bool is_closed) {
  const std::lock_guard lock(mutex_);
  const auto item = items_.find(file.id);
  if (item == items_.end() || item->second.life != file.life) return;
  item->second.caught_up_at = file.stamp;
  item->second.is_closed = is_closed;
}

std::vector<std::string> Watcher::behind() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> paths;
  for (const auto& [id, item] : items_) {
    if (item.is_wanted && item.caught_up_at != item.stamp) paths.push_back(item.path);
  }
  for (const auto& [id, pipe] : pipes_) paths.push_back(pipe->path());
  return paths;
}

// A rotation may fall between a listing and the reading of a head. So the look ends with a listing
// that brings nothing new, and then every earlier life of a head is among the files.
void Watcher::look(bool is_last) {
  const bool is_first = listings_ == 0;
  for (int i = 0; i < kMaxListings && list(); ++i) {
    if (!is_first || i > 0) continue;
    for (auto& [id, item] : items_) item.is_old = item.stamp.bytes > 0;
  }
  if (!plan_.follow) return;
  settle_truncations(is_last);
  want_new_siblings();
  let_go();
  release_handles();
}

// Returns whether a file has begun, been truncated, or gone before it was opened.
bool Watcher::list() {
  ++listings_;
  std::vector<Found> listed;
  for (Found& file : find_files(plan_.paths)) {
    if (file.fault.empty()) {
      listed.push_back(std::move(file));
    } else if (unreadable_.insert(file.path).second) {
      // A followed path may be missing for a while, as it is in the middle of a rotation.
      hold_back(file.path, file.fault);
      if (!plan_.follow) report_.add({.files = 1});
    }
  }
  open_pipes(listed);
  std::erase_if(listed, [](const Found& file) { return !file.is_regular; });
  for (auto& [id, item] : items_) {
    item.is_live = false;
    item.is_rotated = true;
  }
  for (const Found& file : find_siblings(listed)) note(file);
  note_siblings_of_targets(listed);
  for (size_t i = 0; i < listed.size(); ++i) {
    Item& item = note(listed[i]);
    item.order = i;
    item.is_wanted = true;
    item.is_rotated = false;
    if (plan_.follow && !item.target.empty()) check_link(item);
  }
  join_dated_targets(listed);

  std::map<std::string, size_t> members;
  std::vector<Item*> newest_first;
  for (auto& [id, item] : items_) {
    ++members[item.log];
    newest_first.push_back(&item);
  }
  std::ranges::sort(newest_first, std::greater(), [](const Item* it) { return it->stamp.written; });
  bool is_news = false;
  for (Item* const item : newest_first) {
    // A name such as eve.1.json is that of a live log if others are rotated from it.
    if (const std::string own = plain_path(item->path);
        item->listed_in == listings_ && members.contains(own)) {
      item->log = own;
      item->is_live = true;
    }
    is_news |= refresh(*item);
  }
  return is_news;
}

// The files that rotation has made of the logs that were named, or has made them of.
std::vector<Found> Watcher::find_siblings(const std::vector<Found>& listed) const {
  std::set<std::string> logs;
  std::map<fs::path, std::string> one_in_each_folder;
  const auto add = [&](const std::string& log) {
    logs.insert(log);
    one_in_each_folder.emplace(fs::path(log).parent_path(), log);
  };
  if (plan_.follow) {
    for (const std::string& path : plan_.paths) add(plain_path(path));
  }
  for (const Found& file : listed) {
    if (file.in_folder || file.path == "-") continue;
    add(plain_path(file.path));
    if (const std::string log = log_of(file.path); find_file(log)) add(log);
  }
  std::vector<Found> siblings;
  for (const auto& [folder, log] : one_in_each_folder) {
    for (const std::string& path : paths_beside(log)) {
      if (!logs.contains(path) && !logs.contains(log_of(path))) continue;
      if (auto file = find_file(path); file && file->is_regular) siblings.push_back(*file);
    }
  }
  return siblings;
}

// What rotation makes of the file behind a link belongs to the link's log. In a plain run, a link
// to a rotated file belongs to the log of that file, unless it is named as rotated from another.
void Watcher::note_siblings_of_targets(const std::vector<Found>& listed) {
  std::map<std::string, std::string> logs;  // By target.
  std::map<fs::path, std::string> one_in_each_folder;
  for (const Found& file : listed) {
    if (file.target.empty()) continue;
    const fs::path folder = fs::path(file.target).parent_path();
    logs[file.target] = plain_path(file.path);
    one_in_each_folder.emplace(folder, file.target);
    const std::string log = log_of(file.target);
    if (plan_.follow || logs.contains(log)) continue;
    if (const std::string own = log_of(file.path); own != plain_path(file.path) && find_file(own)) {
      continue;
    }
    const fs::path beside = fs::path(file.path).replace_filename(fs::path(log).filename());
    if (const auto live = find_file(log); live && live->is_regular) {
      const auto named = std::ranges::find(listed, live->id, &Found::id);
      logs[log] = plain_path(named != listed.end() ? named->path : note(*live).path);
    } else if (std::error_code ignored;
               file.in_folder && fs::equivalent(beside.parent_path(), folder, ignored)) {
      logs[log] = plain_path(beside);
    }
  }
  for (const auto& [folder, target] : one_in_each_folder) {
    for (const std::string& path : paths_beside(target)) {
      const bool is_own_log = plan_.follow ? logs.contains(path) : log_of(path) == path;
      const auto log = is_own_log ? logs.end() : logs.find(log_of(path));
      const auto file = log == logs.end() ? std::nullopt : find_file(path);
      if (!file || !file->is_regular) continue;
      Item& item = note(*file);
      item.log = log->second;
      item.is_adopted = true;
    }
  }
}

// Links to several days of one log are joined as those files would be.
void Watcher::join_dated_targets(const std::vector<Found>& listed) {
  std::map<std::string, std::vector<Item*>> logs;
  for (const Found& file : listed) {
    Item& item = items_.at(file.id);
    if (has_calendar_date(file.target) && item.log == plain_path(file.path)) {
      logs[log_of(file.target)].push_back(&item);
    }
  }
  for (const auto& [log, items] : logs) {
    if (items.size() == 1) continue;
    for (Item* const item : items) item->log = log;
  }
}

// Names do not tell the files that a link has passed from another sensor's, so they are not sent.
void Watcher::check_link(const Found& link) {
  if (!link_moves_) link_moves_.emplace();
  const size_t moves = link_moves_->take(link.path);
  const std::string before = std::exchange(targets_[link.path], link.target);
  if (moves < 2 || before == link.target) return;
  for (const std::string& path : paths_beside(link.target)) {
    const std::optional<Found> file =
        before < path && path < link.target ? find_file(path) : std::nullopt;
    if (file && !(items_.contains(file->id) && items_.at(file->id).is_wanted)) {
      fail(link.path, fmt::format("it moved {} times between two looks, and may have led to {}, "
                                  "which is not sent",
                                  moves, path));
    }
  }
}

// A log with no rows may get some, be copied and be truncated between two looks. Returns whether
// those rows were seen, and then gives `log` their head.
bool Watcher::find_unseen_life(Item& log, const Watched& next, const LastMarks::Life& last) {
  if (has_rows(last.head) && last.head.find('\0') == Bytes::npos && !log.handle->holds(last.mark)) {
    log.head = parsers::without_mark(last.head);
    return true;
  }
  if (last.has_unseen_write) {
    fail(log.path,
         "it was filled and truncated, and has no copy beside it, so rows may be missing");
  }
  check_for_unseen_life(log, next);
  return false;
}

// A copy that is named as rotated is sent. One with any other ending may as well have been made
// from rows that the log still has.
void Watcher::check_for_unseen_life(const Item& log, const Watched& next) {
  const std::string own = log.target.empty() ? plain_path(log.path) : log.target;
  for (const std::string& path : paths_beside(own)) {
    if (!path.starts_with(own) || path == own || absl::ascii_isalnum(path[own.size()])) continue;
    const std::optional<Found> file = find_file(path);
    if (!file || !file->is_regular || items_.contains(file->id) || log_of(path) == log_of(own) ||
        file->stamp.written < std::max(log.stamp.written, began_ - kTimeStampSlack)) {
      continue;
    }
    Watched other{*file};
    read_head(other.open(), other);
    if (other.head.starts_with(log.head) && !next.head.starts_with(other.head)) {
      fail(log.path, fmt::format("{} has come up beside it with rows that it lacks. If that is its "
                                 "copy, send it too",
                                 path));
    }
  }
}

// A pipe keeps its inode for as long as it is read, so no other gets that id.
void Watcher::open_pipes(const std::vector<Found>& listed) {
  std::erase_if(pipes_, [](const auto& it) { return it.second->was_removed(); });
  for (const Found& file : listed) {
    if (file.is_regular || pipes_.contains(file.id)) continue;
    try {
      new_pipes_.push_back(std::make_shared<Pipe>(file, plan_.follow, plan_.pipes));
      pipes_.emplace(file.id, new_pipes_.back());
    } catch (const Error& error) {
      if (!refused_pipes_.insert(file.id).second) continue;
      report_.add({.files = 1});
      fail(file.path, error.what());
    }
  }
}

Watcher::Item& Watcher::note(const Found& file) {
  const auto [place, is_new] = items_.try_emplace(file.id);
  Item& item = place->second;
  if (is_new || item.path != file.path) {
    item.is_adopted |= !is_new && is_put_away(item.path, file.path);
    if (!item.is_adopted) item.log = log_of(file.path);
  }
  const Stamp seen = is_new ? file.stamp : item.stamp;
  const bool has_changed = seen != file.stamp;
  static_cast<Found&>(item) = file;
  item.stamp = seen;
  item.is_seen &= !has_changed;
  item.listed_in = listings_;
  return item;
}

// Brings the stamp, the mark and the head up to date. Returns as list() does.
bool Watcher::refresh(Item& item) try {
  if (item.handle && item.listed_in != listings_) {
    item.is_seen &= Stamp::of(item.handle->status()) == item.stamp;
  }
  const bool gets_handle = !item.handle && item.released_path.empty() && handles_ < max_handles_;
  if ((item.is_seen && !gets_handle) || (!item.handle && item.listed_in != listings_)) return false;
  const SharedHandle handle = item.open();
  if (!item.handle && handles_ < max_handles_) {
    item.handle = handle;
    ++handles_;
  }
  Watched next = static_cast<const Watched&>(item);
  next.stamp = Stamp::of(handle->status());
  if (is_being_filled(item, *handle)) return false;
  next.mark = handle->mark(next.stamp.bytes);
  bool was_truncated = !handle->holds(item.mark);
  if (was_truncated && !plan_.follow) return false;  // Its reader finds that out.
  const bool is_plain = item.text_bytes == item.stamp.bytes;
  next.text_bytes = next.stamp.bytes;
  if (was_truncated || !is_plain || !is_whole_head(next.head)) read_head(handle, next);
  if (!handle->holds(next.mark)) return true;

  const bool had_no_rows = item.changed_at != Time() && !has_rows(item.head);
  LastMarks::Life last;
  if (last_marks_ && item.handle && item.is_live) last = last_marks_->exchange(handle, next.mark);
  if (plan_.follow && item.is_live && item.is_wanted && had_no_rows && next.stamp != item.stamp) {
    was_truncated |= find_unseen_life(item, next, last);
  }
  const bool is_news = was_truncated || (item.head.empty() && !next.head.empty());
  if (was_truncated && is_plain && last.mark.end > item.mark.end) {
    item.text_bytes = last.mark.end;
    item.mark = std::move(last.mark);
  }
  // A file that is not kept open may be deleted, and a new file may get its inode.
  const bool is_other_file = !item.released_path.empty() && item.released_path != item.path;
  item.released_path.clear();
  if (was_truncated) {
    if (is_other_file && std::exchange(item.is_adopted, false)) next.log = log_of(item.path);
    const bool may_have_had_more =
        !is_other_file && (item.is_live || item.caught_up_at != item.stamp);
    if (item.is_wanted && may_have_had_more && !item.head.empty() &&
        !parsers::is_other_zeek_log(item.path, item.head, plan_.options)) {
      truncated_.push_back({static_cast<const Watched&>(item), now(), last.has_unseen_write});
    }
    ++next.life;
    item.is_old = false;
  }
  item.has_grown |= item.mark.end > 0 && next.stamp != item.stamp;
  static_cast<Watched&>(item) = std::move(next);
  item.is_seen = true;
  item.changed_at = now();
  return is_news;
} catch (const Error&) {
  return !find_file(item.path);  // Its reader meets any other fault too, and reports it.
}

// Such a file stays as it was at the last look. A writer that keeps its place in a truncated file
// leaves a hole at its start, which is never filled.
bool Watcher::is_being_filled(Item& item, const Handle& handle) {
  const auto is_relative = [&](const auto& other) {
    return other.second.log == item.log && other.first != item.id;
  };
  const bool is_new = item.life == 0 && item.mark.end == 0;
  if (!handle.is_being_filled(is_new) ||
      (!handle.is_being_filled(false) && std::ranges::any_of(items_, is_relative))) {
    return false;
  }
  if (is_new) item.stamp.bytes = 0;
  if (item.is_wanted && unreadable_.insert(item.path).second) {
    hold_back(item.path, "it has holes that its writer has yet to fill");
  }
  return true;
}

// A copy may have any name that begins like the log's, or like that of the file that it links to.
const Watcher::Item* Watcher::find_copy(const Watched& life) {
  const fs::path target = life.target.empty() ? life.log : life.target;
  const auto is_like_named = [&](const std::string& path) {
    const std::string name = fs::path(path).filename();
    return name.starts_with(fs::path(life.log).stem().native()) ||
           name.starts_with(target.stem().native());
  };
  std::vector<std::string> beside = paths_beside(life.log);
  if (target != life.log) std::ranges::move(paths_beside(target), std::back_inserter(beside));
  for (const std::string& path : beside) {
    const auto file = is_like_named(path) ? find_file(path) : std::nullopt;
    if (file && file->is_regular && !items_.contains(file->id) &&
        file->stamp.written + kTimeStampSlack >= life.stamp.written) {
      refresh(note(*file));
    }
  }
  const Item* found = nullptr;
  for (auto& [id, item] : items_) {
    if (!(item.log == life.log || is_like_named(item.path)) || !is_copy(item, life)) continue;
    // A header alone does not tell a copy from another log.
    if (item.log != life.log && (item.is_old || std::ranges::count(life.head, '\n') < 2)) continue;
    if (found == nullptr || item.text_bytes > found->text_bytes) found = &item;
    if (item.is_old) continue;
    item.is_adopted |= item.log != life.log;
    item.is_live &= item.id == life.id;
    item.log = life.log;
    item.is_wanted = true;
  }
  return found;
}

void Watcher::settle_truncations(bool is_last) {
  std::erase_if(truncated_, [&](Truncated& truncated) {
    Watched& life = truncated.life;
    const Item* const copy = find_copy(life);
    if (copy != nullptr && (!truncated.has_unseen_write || copy->id == life.id)) return true;
    if (!is_last && now() < truncated.at + 2 * plan_.poll) return false;
    fail(
        life.path,
        copy == nullptr
            ? "it was truncated, and no copy beside it has all that it held, so rows may be missing"
            : "it was truncated, and may have been written to since its copy was made, so rows may "
              "be missing. Rotation by rename loses none");
    if (copy != nullptr) {
      if (copy->text_bytes == copy->stamp.bytes) life.mark = copy->mark;
      life.text_bytes = copy->text_bytes + 1;  // So its last line is not joined to the next file's.
    }
    life.is_lost = true;
    life.is_live = life.is_wanted = false;
    life.handle = nullptr;
    lost_.push_back(std::move(life));
    return true;
  });
}

// A followed log may be begun and rotated between two looks, so each new file that is named as
// rotated from it is sent. A copy that the log still begins like can wait.
void Watcher::want_new_siblings() {
  std::map<std::string, const Item*> logs;
  for (const std::string& path : plan_.paths) logs[plain_path(path)];
  for (const auto& [id, item] : items_) {
    if (item.is_live && (logs.contains(item.log) || !item.target.empty())) logs[item.log] = &item;
  }
  for (auto& [id, item] : items_) {
    const auto live = logs.find(item.log);
    if (item.is_wanted || item.is_old || live == logs.end()) continue;
    const bool is_kept = live->second != nullptr && still_has(*live->second, item);
    item.is_wanted = !is_kept && item.stamp.written + kTimeStampSlack >= began_;
  }
}

// A writer may go on with a file that has been rotated out of sight.
void Watcher::let_go() {
  handles_ = 0;
  for (auto it = items_.begin(); it != items_.end();) {
    Item& item = it->second;
    const bool is_done = item.is_done();
    const bool is_listed = item.listed_in == listings_;
    if (is_listed) item.listed_at = now();
    const auto is_left_alone = [&] {
      const Time since = now() - plan_.watch_rotated;
      return item.changed_at < since && (item.listed_at < since || is_deleted(*item.handle)) &&
             !item.has_writer();
    };
    if (!is_listed && (!item.handle || (is_done && (!item.is_wanted || is_left_alone())))) {
      const auto is_packed_copy = [&](const auto& other) {
        return other.first != item.id && unpacked(other.second.path) == item.path;
      };
      if (!is_done && item.caught_up_at != item.stamp &&
          std::ranges::none_of(items_, is_packed_copy)) {
        fail(item.path, "it went away before it could be read, so rows may be missing");
      }
      it = items_.erase(it);
      continue;
    }
    handles_ += item.handle != nullptr;
    ++it;
  }
}

// Nothing writes to a packed file once its log has a later one. Other files are closed only to keep
// descriptors for new ones, and those that are least likely to grow go first.
void Watcher::release_handles() {
  std::map<std::string_view, std::chrono::system_clock::time_point> last_written;
  std::vector<Item*> done;
  for (auto& [id, item] : items_) {
    last_written[item.log] = std::max(last_written[item.log], item.stamp.written);
    if (item.handle && item.listed_in == listings_ && item.is_done()) done.push_back(&item);
  }
  std::ranges::sort(done, {},
                    [](const Item* it) { return std::pair(it->has_grown, it->stamp.written); });
  for (Item* const item : done) {
    const bool is_archive = item->is_wanted && unpacked(item->path) != item->path &&
                            item->stamp.written < last_written.at(item->log);
    const bool is_short = handles_ > max_handles_ - max_handles_ / 16;
    if (!(is_archive || is_short) || item->has_writer()) continue;
    item->handle = nullptr;
    item->released_path = item->path;
    --handles_;
  }
}

void Watcher::hold_back(const std::string& path, std::string_view cause) {
  if (plan_.follow) {
    report_.say(fmt::format("{}: waiting: {}", path, cause));
  } else {
    fail(path, cause);
  }
}

void Watcher::fail(const std::string& path, std::string_view cause) {
  report_.say(fmt::format("{}: error: {}", path, cause));
  report_.add({.failed_files = 1});
}

}  // namespace tidecp::ingest
