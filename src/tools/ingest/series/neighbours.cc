#include "tools/ingest/series/neighbours.h"

#include <algorithm>

namespace tidecp::ingest {

void Neighbours::reset(std::span<const LogFile* const> files) {
  by_mark_.clear();
  for (const LogFile* const file : files) {
    if (file->opening.size() > 0) by_mark_[file->opening.marks.front()].push_back(file);
  }
}

std::span<const LogFile* const> Neighbours::beginning_with(uint32_t mark) const {
  const auto files = by_mark_.find(mark);
  if (files == by_mark_.end()) return {};
  return files->second;
}

bool Neighbours::has_file_of(const Cursor& cursor, const LogFile* own) const {
  if (cursor.opening.size() == 0) return false;
  return std::ranges::any_of(beginning_with(cursor.opening.marks.front()), [&](const LogFile* it) {
    if (it == own || it->opening != cursor.opening) return false;
    Place place;
    it->scan(options_, false, [&](const Record& record) {
      place.add(record);
      return place.records <= cursor.place.records;
    });
    return place.records == cursor.place.records && place.hash == cursor.place.hash;
  });
}

void Neighbours::note_excerpts(Records records, const LogFile& own) {
  for (const LogFile* const file : beginning_with(records.front().mark())) {
    const Opening& opening = file->opening;
    const bool is_chance =
        opening.distinct() == 1 || (!opening.is_full() && file->file.log == own.file.log);
    if (is_chance || opening.agrees_with(own.opening) ||
        opening.shared_with(records) < opening.size() ||
        !excerpted_from(file->first_records).empty()) {
      continue;
    }
    const std::lock_guard lock(mutex_);
    excerpts_[opening.marks.front()].emplace_back(opening, own.file.path);
  }
}

std::string Neighbours::excerpted_from(Records records) const {
  const std::lock_guard lock(mutex_);
  const auto found = excerpts_.find(records.front().mark());
  if (found == excerpts_.end()) return {};
  for (const auto& [opening, path] : found->second) {
    const size_t size = opening.is_full() ? opening.size() : within_log(records, SIZE_MAX).size();
    if (opening.shared_with(records) == size) return path;
  }
  return {};
}

}  // namespace tidecp::ingest
