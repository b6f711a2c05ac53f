#include "findings/survey/leaders.h"

namespace tidecp::findings {

void Leaders::add(Key key, uint64_t votes, double share) {
  all_ += votes;
  for (auto& [known, count] : counts_) {
    if (known != key) continue;
    count += votes;
    return;
  }
  counts_.emplace_back(key, votes);
  if (counts_.size() * share <= 1) return;
  const uint64_t least = std::ranges::min(std::views::values(counts_));
  slack_ += least;
  for (uint64_t& count : std::views::values(counts_)) count -= least;
  counts_.erase(std::ranges::remove(counts_, 0U, &std::pair<Key, uint64_t>::second).begin(),
                counts_.end());
}

void Leaders::add(const Leaders& other, double share) {
  const uint64_t all = all_ + other.all_;
  for (const auto& [key, count] : other.counts_) add(key, count, share);
  all_ = all;
  slack_ += other.slack_;
}

std::vector<std::pair<Key, Lead>> Leaders::leads(double share, uint64_t least) const {
  std::vector<std::pair<Key, Lead>> leads;
  for (const auto& [key, count] : counts_) {
    const Lead lead{std::max<double>(least, share * all_), count + slack_};
    if (lead.most >= lead.least) leads.emplace_back(key, lead);
  }
  return leads;
}

void Leaders::write(wire::Writer& writer) const {
  writer.put(std::array<uint64_t, 3>{all_, slack_, counts_.size()});
  for (const auto& it : counts_) writer.put(it);
}

Leaders Leaders::read(wire::Reader& reader) {
  Leaders leaders;
  leaders.all_ = reader.varint();
  leaders.slack_ = reader.varint();
  for (size_t left = reader.count(); left > 0; --left)
    leaders.counts_.push_back(reader.get<std::pair<Key, uint64_t>>());
  return leaders;
}

}  // namespace tidecp::findings
