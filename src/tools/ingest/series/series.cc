#include "tools/ingest/series/series.h"

#include <algorithm>
#include <ranges>

namespace tidecp::ingest {
namespace {

// So many files are read again whatever their size. Exporters cut a lasting flow at most half an
// hour apart, and most begin a file every five minutes.
constexpr size_t kFilesToRead = 7;
constexpr uint64_t kBytesToRead = 1 << 30;

}  // namespace

void Series::arrange(std::span<LogFile* const> files) {
  std::vector<LogFile*> timed;
  std::vector<Basis> basis;
  for (LogFile* const file : files) {
    if (!file->has_past || file->span.is_empty() || file->opening.size() == 0) continue;
    timed.push_back(file);
    basis.emplace_back(file, file->file.id, file->file.life, file->opening.marks,
                       file->span.last());
  }
  if (basis == basis_) return;
  basis_ = std::move(basis);

  std::vector<parsers::Span> spans;
  std::ranges::transform(timed, std::back_inserter(spans), &LogFile::span);
  parsers::Span::align(spans);
  for (size_t at = 0; at < timed.size(); ++at) timed[at]->timeline = spans[at];

  ++arrangements_;
  const auto earlier = std::exchange(arrivals_, {});
  for (const LogFile* const file : timed) {
    const uint32_t mark = file->opening.marks.front();
    arrivals_[mark] = earlier.contains(mark) ? earlier.at(mark) : 2 * arrangements_;
  }
  members_.clear();
  size_t number = 0;
  for (Chain& chain : chains_of(timed)) enrol(std::move(chain), ++number);
  std::erase_if(told_, [&](const auto& it) { return !members_.contains(it.first); });
  std::erase_if(left_, [&](const auto& it) {
    const auto& [file, left] = it;
    return !members_.contains(file) || file->file.id != left.id || file->file.life != left.life;
  });
}

// A file that comes late goes after those that were read without it, since they have counted the
// connections that it begins.
void Series::enrol(Chain chain, size_t number) {
  const bool is_of_routers = has_concurrent_logs(chain);
  for (const LogFile* const file : forerunners_.sent_ahead(chain)) {
    uint64_t& arrival = arrivals_.at(file->opening.marks.front());
    arrival = std::min(arrival, 2 * arrangements_ - 1);
  }
  std::ranges::stable_sort(
      chain, {}, [&](const Copies& it) { return arrivals_.at(it.front()->opening.marks.front()); });
  const Copies* earlier = nullptr;
  for (const Copies& copies : chain) {
    const LogFile* const before = earlier == nullptr ? nullptr : &longest_before(*earlier, copies);
    if (before != nullptr) members_[before].has_next = true;
    for (const LogFile* const file : copies) {
      Member& member = members_[file];
      member.rank = members_.size();
      member.chain = number;
      member.before = before;
      member.is_among_routers = is_of_routers;
    }
    earlier = &copies;
  }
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
  const LogFile* before = rank(file) > 0 ? members_.at(&file).before : nullptr;
  if (before == nullptr) return;
  std::unique_lock lock(mutex_);
  // The file before may be at rest, while one before that has grown.
  for (; before != nullptr;
       before = told_.contains(before) ? members_.at(before).before : nullptr) {
    members_.at(before).parsed.wait(lock, [&] { return !members_.at(before).is_announced; });
  }
}

Memory Series::take(const LogFile& file) {
  const LogFile* const before = rank(file) > 0 ? members_.at(&file).before : nullptr;
  if (before == nullptr) return rank(file) > 0 ? empty_memory(file) : Memory();
  std::unique_lock lock(mutex_);
  Memory memory;
  if (const auto left = left_.find(before); left == left_.end()) {
    lock.unlock();
    memory = rebuild(file);
  } else {
    memory = left->second.memory;
    left->second.was_taken = true;
    if (!left->second.is_over) memory.past = std::make_shared<parsers::Past>(*memory.past);
    if (members_.at(&file).is_among_routers) memory.past->keep_ended();
    absorb_left(file, memory);
  }
  return memory.marks.contains(file.opening.marks.front()) ? Memory() : memory;
}

// An earlier file may have grown since the one after it took its memory, as another router's does.
void Series::absorb_left(const LogFile& file, Memory& memory) {
  const Member& own = members_.at(&file);
  for (auto& [other, left] : left_) {
    const Member& member = members_.at(other);
    if (left.was_taken || member.chain != own.chain || member.rank >= own.rank ||
        left.memory.marks.contains(file.opening.marks.front())) {
      continue;
    }
    memory.past->absorb(*left.memory.past);
    memory.marks.insert(left.memory.marks.begin(), left.memory.marks.end());
    left.was_taken = true;
  }
  std::erase_if(left_, [](const auto& it) { return it.second.is_over && it.second.was_taken; });
}

Memory Series::empty_memory(const LogFile& file) const {
  Memory memory{std::make_shared<parsers::Past>(plan_.options.limits)};
  if (members_.at(&file).is_among_routers) memory.past->keep_ended();
  return memory;
}

Memory Series::rebuild(const LogFile& file) const {
  std::vector<const LogFile*> earlier;
  const LogFile* first = nullptr;
  uint64_t bytes = 0;
  bool reads_on = true;
  for (const LogFile* it = members_.at(&file).before; it != nullptr; it = members_.at(it).before) {
    first = it;
    bytes += it->file.text_bytes;
    reads_on &= earlier.size() < kFilesToRead ||
                (bytes <= kBytesToRead &&
                 it->timeline.last_end() + parsers::kMaxSilence >= file.timeline.first());
    if (reads_on) earlier.push_back(it);
  }
  check(first != nullptr, "a file whose memory is rebuilt has one before it");
  Memory memory = empty_memory(file);
  if (reads_on) {
    for (const parsers::Handover& it : forerunners_.recall(first->span, first->header)) {
      memory.past->take_over(it);
    }
  }
  for (const LogFile* const it : std::views::reverse(earlier)) {
    const auto note = [&](const Record& record) {
      if (!neighbours_.beginning_with(record.mark()).empty()) memory.marks.insert(record.mark());
      return true;
    };
    it->scan(plan_.options, false, note, memory.past);
  }
  return memory;
}

Series::Starts Series::resume(const LogFile& file) {
  const std::lock_guard lock(mutex_);
  left_.erase(&file);
  return plan_.follow && rank(file) > 0 ? std::exchange(told_[&file], {}) : Starts();
}

void Series::tell(const LogFile& file, const Starts& starts, Whom whom) {
  if (starts.empty() || rank(file) == 0) return;
  const std::lock_guard lock(mutex_);
  const Member& own = members_.at(&file);
  for (auto& [other, told] : told_) {
    const Member& member = members_.at(other);
    if (member.chain != own.chain || other == &file ||
        (member.rank > own.rank) != (whom == Whom::kLater))
      continue;
    told.insert(told.end(), starts.begin(), starts.end());
    while (told.size() > parsers::Connections::kMaxStarts) told.pop_front();
  }
}

void Series::leave(const LogFile& file, const Memory& memory, bool is_over) {
  if (is_over) {
    const std::lock_guard lock(mutex_);
    told_.erase(&file);
  }
  if (rank(file) > 0 && memory.past && (!is_over || plan_.follow || members_.at(&file).has_next)) {
    const std::lock_guard lock(mutex_);
    left_[&file] = {memory, file.file.id, file.file.life, is_over};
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
