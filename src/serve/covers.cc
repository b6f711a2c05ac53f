#include "serve/covers.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace tidecp::serve {
namespace {

constexpr std::string_view kSeparator = ", ";
constexpr size_t kKeptVersions = 4;

// The closing quote means that no key begins with another.
std::string key_of(const std::string& producer) {
  return boost::json::serialize(boost::json::string_view(producer)) + ": ";
}

}  // namespace

Covers Covers::with(const Coverage& changed) const {
  std::vector<std::pair<std::string, const ledger::SeqRanges*>> keyed;
  for (const auto& [producer, ranges] : changed) keyed.emplace_back(key_of(producer), &ranges);
  std::ranges::sort(keyed);

  Covers next;
  next.text_.reserve(text_.size() + 64 * keyed.size());
  next.starts_.reserve(starts_.size() + keyed.size());
  size_t copied = 0;
  for (const auto& [key, ranges] : keyed) {
    const auto [first, end] = place_of(key);
    next.append(*this, std::exchange(copied, end), first);
    if (ranges->empty()) continue;
    next.text_.append(key).append("[");
    const char* before = "[";
    for (const auto& [least, greatest] : *ranges) {
      absl::StrAppend(&next.text_, std::exchange(before, ", ["), least, ", ", greatest, "]");
    }
    next.text_.append("]").append(kSeparator);
    next.starts_.push_back(next.text_.size());
  }
  next.append(*this, copied, size());
  return next;
}

Covers Covers::only(absl::FunctionRef<bool(std::string_view)> is_wanted) const {
  Covers part;
  for (size_t i = 0; i < size(); ++i) {
    // A producer's name has no space.
    const std::string_view member = members(i, i + 1);
    const std::string_view key = member.substr(0, member.find(": "));
    if (key.find('\\') == key.npos ? is_wanted(key.substr(1, key.size() - 2))
                                   : is_wanted(boost::json::parse(key).get_string())) {
      part.append(*this, i, i + 1);
    }
  }
  return part;
}

std::string_view Covers::members(size_t first, size_t end) const {
  if (first == end) return {};
  return std::string_view(text_).substr(starts_[first],
                                        starts_[end] - starts_[first] - kSeparator.size());
}

// The one member with this key, or the empty range at which it would be.
std::pair<size_t, size_t> Covers::place_of(std::string_view key) const {
  const auto start_of = [&](size_t at) { return std::string_view(text_).substr(at, key.size()); };
  const auto found = std::ranges::equal_range(std::span(starts_).first(size()), key, {}, start_of);
  const size_t first = std::to_address(found.begin()) - starts_.data();
  return {first, first + found.size()};
}

void Covers::append(const Covers& from, size_t first, size_t end) {
  const size_t shift = text_.size() - from.starts_[first];
  text_.append(from.text_, from.starts_[first], from.starts_[end] - from.starts_[first]);
  for (size_t i = first; i < end; ++i) starts_.push_back(from.starts_[i + 1] + shift);
}

std::shared_ptr<const Covers> CoversCache::of(const View& view) {
  const Version version = view.info().version;
  const std::lock_guard lock(mutex_);
  auto base = kept_.end();
  for (auto it = kept_.begin(); it != kept_.end(); ++it) {
    if (it->first <= version && (base == kept_.end() || it->first > base->first)) base = it;
  }
  if (base != kept_.end() && base->first == version) {
    kept_.splice(kept_.begin(), kept_, base);
  } else {
    const auto changes = base == kept_.end() ? std::nullopt : view.coverage_changes(base->first);
    Covers made = changes ? base->second->with(*changes) : Covers().with(view.coverage());
    kept_.emplace_front(version, std::make_shared<const Covers>(std::move(made)));
    if (kept_.size() > kKeptVersions) kept_.pop_back();
  }
  return kept_.front().second;
}

}  // namespace tidecp::serve
