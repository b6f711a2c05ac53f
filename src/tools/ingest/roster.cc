#include "tools/ingest/roster.h"

#include "tools/ingest/pages.h"

namespace tidecp::ingest {
namespace {

using parsers::Counted;

// A stored format: a page is the lowest bytes of each name.
constexpr size_t kNameBytes = 5;
constexpr size_t kPageBytes = 152 * kNameBytes;
constexpr uint64_t kKind = 255;  // It is no Counted::Kind.

uint64_t shortened(uint64_t name) { return name & ((uint64_t{1} << 8 * kNameBytes) - 1); }

// It is stored with the last of the log's names, or after them.
uint64_t seal_of(const Extent& log) {
  return hash(Key{log.name, static_cast<uint64_t>(log.last_end)});
}

void add_names(BytesView page, absl::flat_hash_set<uint64_t>& names) {
  for (; page.size() >= kNameBytes; page.remove_prefix(kNameBytes)) {
    uint64_t name = 0;
    std::memcpy(&name, page.data(), kNameBytes);
    names.insert(name);
  }
}

}  // namespace

std::string Roster::prefix_of(int64_t day, uint32_t reading) const {
  return Pages::prefix_of(plan_, reading, day, kKind);
}

bool Roster::has(uint64_t name, int64_t day, uint32_t reading) {
  const std::lock_guard lock(mutex_);
  auto known = days_.find({day, reading});
  if (known == days_.end()) {
    const Pages pages(destination_, prefix_of(day, reading), day);
    absl::flat_hash_set<uint64_t> names;
    for (size_t i = 0; i < pages.size(); ++i) add_names(pages.read<Bytes>(i), names);
    known = days_.emplace(std::pair(day, reading), std::move(names)).first;
  }
  return known->second.contains(shortened(name));
}

bool Roster::has_all_of(const Extent& log, uint32_t reading) {
  return has(seal_of(log), log.last_end / Counted::kDay, reading);
}

void Roster::forget() {
  const std::lock_guard lock(mutex_);
  days_.clear();
}

void Roster::store(std::vector<uint64_t> names, const Extent& log, uint32_t reading) {
  names.push_back(seal_of(log));
  while (!append(names, log.last_end / Counted::kDay, reading)) {
  }
  forget();
}

// Returns false if another run has stored a page meanwhile.
bool Roster::append(std::span<const uint64_t> names, int64_t day, uint32_t reading) {
  Pages pages(destination_, prefix_of(day, reading), day);
  absl::flat_hash_set<uint64_t> known;
  Bytes rest;  // From the last page on.
  for (size_t i = 0; i < pages.size(); ++i) add_names(rest = pages.read<Bytes>(i), known);
  for (const uint64_t name : names) {
    if (!known.insert(shortened(name)).second) continue;
    rest.append(reinterpret_cast<const char*>(&name), kNameBytes);
  }
  if (known.size() > parsers::Past::kMaxNames) return true;
  size_t page = std::max<size_t>(pages.size(), 1) - 1;
  for (size_t at = 0; at < rest.size(); at += kPageBytes) {
    if (at + kPageBytes >= rest.size() && !pages.flush()) return false;
    pages.write(page++, rest.substr(at, kPageBytes));
  }
  return pages.flush();
}

}  // namespace tidecp::ingest
