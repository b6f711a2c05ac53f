#include "findings/book/triage.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/named.h"

namespace tidecp::findings {
namespace {

constexpr std::array<std::string_view, 4> kStatusNames = {"new", "investigating", "confirmed",
                                                          "false"};
constexpr uint64_t kResendSeconds = 600;

// About what each takes in memory besides its text. They are fixed, since every node must agree.
constexpr size_t kCaseBytes = 192;
constexpr size_t kNoteBytes = 80;
constexpr size_t kSiteBytes = 32;

constexpr uint8_t kHasSites = 0x40;  // It is added to the status of a case whose sites follow.

size_t bytes_in(const SiteNames& sites) {
  size_t total = 0;
  for (const std::string& site : sites) total += kSiteBytes + site.size();
  return total;
}

}  // namespace

std::string_view name_of(Status status) { return kStatusNames.at(static_cast<size_t>(status)); }

Status status_named(std::string_view name) { return named<Status>("status", kStatusNames, name); }

bool Case::shows(const Decision& decision) const {
  const Note& note = decision.note;
  const auto is_same = [&](const Note& it) {
    return it.author == note.author && it.text == note.text && it.time + kResendSeconds > note.time;
  };
  return decision.status.value_or(status) == status && decision.owner.value_or(owner) == owner &&
         (note.text.empty() || std::ranges::any_of(notes, is_same));
}

bool Case::has_part_of(const SiteNames& some) const {
  const auto is_theirs = [&](const SiteNames& it) { return share_a_site(it, some); };
  return is_theirs(sites.status) || is_theirs(sites.owner) ||
         std::ranges::any_of(std::views::values(sites.notes), is_theirs);
}

size_t Case::bytes() const {
  size_t total = kCaseBytes + owner.size() + bytes_in(sites.status) + bytes_in(sites.owner);
  for (const SiteNames& it : std::views::values(sites.notes)) total += bytes_in(it);
  for (const Note& note : notes) total += kNoteBytes + note.author.size() + note.text.size();
  return total;
}

void Case::write(wire::Writer& writer) const {
  const bool has_sites = sites != Authorship();
  writer.varint(static_cast<uint8_t>(status) | (has_sites ? kHasSites : 0));
  writer.put(owner);
  writer.put(notes);
  writer.put(changed);
  if (has_sites) writer.put(sites);
}

Case Case::read(wire::Reader& reader) {
  const auto status = reader.get<uint8_t>();
  Case it{static_cast<Status>(status & ~kHasSites), reader.get<std::string>(),
          reader.get<std::vector<Note>>(), reader.get<uint64_t>()};
  if ((status & kHasSites) != 0) it.sites = reader.get<Authorship>();
  return it;
}

size_t Triage::bytes_of(const SiteNames& sites) const {
  size_t bytes = 0;
  for (const auto& [number, shard] : shards_) {
    for (const auto& [subject, it] : *shard) bytes += it->has_part_of(sites) ? it->bytes() : 0;
  }
  return bytes;
}

uint8_t Triage::shard_of(const Subject& subject) {
  return (subject.host.high + subject.host.low + subject.port.low) % 251;
}

const Case& Triage::of(const Subject& key) const {
  static const Case kUntouched;
  const auto shard = shards_.find(shard_of(key));
  if (shard == shards_.end()) return kUntouched;
  auto found = shard->second->find(key);
  if (found == shard->second->end()) found = shard->second->find(subject_of(key));
  return found == shard->second->end() ? kUntouched : *found->second;
}

void Triage::for_each(absl::FunctionRef<void(const Subject& key, const Case&)> visit) const {
  for (const auto& [number, shard] : shards_) {
    for (const auto& [key, it] : *shard) visit(key, *it);
  }
}

std::optional<Subject> Triage::last_key_of(const Subject& subject) const {
  std::optional<Subject> last;
  const auto shard = shards_.find(shard_of(subject));
  if (shard == shards_.end()) return last;
  for (auto it = shard->second->lower_bound(subject);
       it != shard->second->end() && it->first.host == subject.host; ++it) {
    if (subject_of(it->first) == subject) last = it->first;
  }
  return last;
}

bool Triage::record(const Subject& key, const Decision& decision, const Limits& limits) {
  const SiteNames& sites = decision.bound.names;
  const Case& old = of(key);
  Case next = old;
  if (decision.status) std::tie(next.status, next.sites.status) = std::tie(*decision.status, sites);
  if (decision.status) next.sites.knows_status = decision.bound.are_stated;
  if (decision.owner) std::tie(next.owner, next.sites.owner) = std::tie(*decision.owner, sites);
  next.changed = decision.note.time;
  if (!next.shows(decision)) {
    if (!sites.empty()) next.sites.notes[next.notes.size()] = sites;
    next.notes.push_back(decision.note);
    if (next.bytes() > limits.case_bytes) return true;
  }
  const size_t held = old.has_part_of(sites) ? old.bytes() : 0;
  if (!sites.empty() && next.bytes() > held &&
      bytes_of(sites) + next.bytes() - held > limits.bytes / kShareOneIn) {
    return false;
  }
  return put(key, std::move(next), limits.bytes);
}

bool Triage::put(const Subject& key, Case next, size_t most_bytes) {
  Shard shard = *shards_[shard_of(key)];
  const size_t bytes = bytes_ + next.bytes() - (shard.contains(key) ? of(key).bytes() : 0);
  if (bytes > most_bytes) return false;
  bytes_ = bytes;
  shard[key] = Shared(std::move(next));
  shards_[shard_of(key)] = Shared(std::move(shard));
  return true;
}

void Triage::make_room(absl::FunctionRef<bool(const Subject&)> is_wanted, const Limits& limits,
                       const SiteNames& sites) {
  std::vector<std::pair<uint64_t, Subject>> unwanted;
  for (const auto& [number, shard] : shards_) {
    for (const auto& [subject, it] : *shard) {
      if (!is_wanted(subject)) unwanted.emplace_back(it->changed, subject);
    }
  }
  std::ranges::sort(unwanted);
  std::map<uint8_t, Shard> thinned;
  for (const auto& [time, subject] : unwanted) {
    if (bytes_ <= limits.bytes / 8 * 7 && !of(subject).has_part_of(sites)) continue;
    bytes_ -= of(subject).bytes();
    const uint8_t number = shard_of(subject);
    thinned.try_emplace(number, *shards_[number]).first->second.erase(subject);
  }
  for (auto& [number, shard] : thinned) shards_[number] = Shared(std::move(shard));
}

Triage Triage::read(wire::Reader& reader) {
  Triage triage;
  triage.shards_ = reader.get<decltype(shards_)>();
  for (const auto& [number, shard] : triage.shards_) {
    for (const auto& [subject, it] : *shard) triage.bytes_ += it->bytes();
  }
  return triage;
}

}  // namespace tidecp::findings
