#include "tools/ingest/series.h"

#include <algorithm>
#include <ranges>
#include <regex>

namespace tidecp::ingest {
namespace {

// Exporters cut a lasting flow at most half an hour apart, and most begin a file every five
// minutes.
constexpr size_t kFilesToRead = 7;

// The path without its numbers: folders such as 2026/01/02, and in the name, hashes and digits.
std::string series_of(const Watched& file) {
  static const std::regex kNumbers(
      R"(/[-_0-9]+(?=/)|(_|\b)[0-9a-f]{8}(?=[._][^/]*$)|[0-9]+(?=[^/]*$))");
  return std::regex_replace(file.log, kNumbers, "");
}

// Numbers and dates in names rise. The numbers of a rotation may fall, so there the times decide.
auto order_of(const LogFile* it) {
  const Watched& file = it->file;
  const std::string_view date = is_dated(file.path) ? file.path : std::string_view();
  return std::tuple(file.log.size(), std::string_view(file.log), file.is_live, date,
                    file.stamp.written, -static_cast<int64_t>(file.text_bytes));
}

}  // namespace

void Series::arrange(std::span<const LogFile* const> files) {
  std::map<std::string, std::vector<const LogFile*>> all;
  std::map<std::string, std::string> names;
  for (const LogFile* const file : files) {
    if (!file->has_past) continue;
    auto known = names_.extract(file->file.log);
    const auto name = known ? names.insert(std::move(known)).position
                            : names.try_emplace(file->file.log, series_of(file->file)).first;
    all[name->second].push_back(file);
  }
  names_ = std::move(names);
  members_.clear();
  std::map<FileId, Left> kept;
  for (auto& [name, series] : all) {
    std::ranges::sort(series, {}, order_of);
    const LogFile* before = nullptr;
    for (const LogFile* const file : series) {
      // A copy comes after what its original came after.
      const bool is_copy = before != nullptr && before->opening.agrees_with(file->opening);
      Member& member = members_[file];
      member.rank = members_.size();
      member.before = is_copy ? members_[before].before : before;
      if (member.before != nullptr) members_[member.before].has_next = true;
      if (!is_copy || file->file.text_bytes > before->file.text_bytes) before = file;
    }
    for (const LogFile* const file : series | std::views::reverse | std::views::take(2)) {
      kept.insert(left_.extract(file->file.id));
    }
  }
  left_ = std::move(kept);
}

size_t Series::rank(const LogFile& file) const {
  const auto member = members_.find(&file);
  return member == members_.end() ? 0 : member->second.rank;
}

void Series::announce(const LogFile& file) {
  const std::lock_guard lock(mutex_);
  if (rank(file) > 0) members_.at(&file).is_announced = true;
}

void Series::await_turn(const LogFile& file) {
  const LogFile* const before = rank(file) > 0 ? members_.at(&file).before : nullptr;
  if (before == nullptr) return;
  std::unique_lock lock(mutex_);
  members_.at(before).parsed.wait(lock, [&] { return !members_.at(before).is_announced; });
}

Memory Series::take(const LogFile& file) {
  const LogFile* const before = rank(file) > 0 ? members_.at(&file).before : nullptr;
  if (before == nullptr) return {};
  std::unique_lock lock(mutex_);
  auto left = left_.extract(before->file.id);
  Memory memory;
  if (left && left.mapped().life == before->file.life) {
    memory = std::move(left.mapped().memory);
    if (!left.mapped().is_over) memory.past = std::make_shared<parsers::Past>(*memory.past);
  } else {
    lock.unlock();
    memory = rebuild(file);
  }
  return memory.marks.contains(file.opening.marks.front()) ? Memory() : memory;
}

Memory Series::rebuild(const LogFile& file) const {
  std::vector<const LogFile*> earlier;
  for (const LogFile* it = members_.at(&file).before;
       it != nullptr && earlier.size() < kFilesToRead; it = members_.at(it).before) {
    earlier.push_back(it);
  }
  Memory memory{std::make_shared<parsers::Past>()};
  for (const LogFile* const it : std::views::reverse(earlier)) {
    const auto note = [&](const Record& record) {
      if (!neighbours_.beginning_with(record.mark()).empty()) memory.marks.insert(record.mark());
      return true;
    };
    it->scan(options_, false, note, memory.past);
  }
  return memory;
}

void Series::resume(const LogFile& file) {
  const std::lock_guard lock(mutex_);
  left_.erase(file.file.id);
}

void Series::leave(const LogFile& file, const Memory& memory, bool is_over) {
  if (rank(file) > 0 && memory.past && (!is_over || members_.at(&file).has_next)) {
    const std::lock_guard lock(mutex_);
    left_[file.file.id] = {memory, file.file.life, is_over};
  }
  abandon(file);
}

void Series::abandon(const LogFile& file) {
  if (rank(file) == 0) return;
  const std::lock_guard lock(mutex_);
  Member& member = members_.at(&file);
  member.is_announced = false;
  member.parsed.notify_all();
}

}  // namespace tidecp::ingest
