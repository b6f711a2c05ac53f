#include "findings/sizes.h"

#include <algorithm>

namespace tidecp::findings {
namespace {

constexpr size_t kFixedBytes = 512;
constexpr size_t kLabelBytes = 16;
constexpr size_t kMostUpdateBytes = 8 << 20;  // A record may have 32 MiB.

}  // namespace

size_t bytes_of(const Finding& finding) {
  return kFixedBytes + finding.detail.value->bytes() +
         kLabelBytes * (finding.src.size() + finding.dst.size() + finding.port.size() +
                        finding.networks.size() + finding.hours.size());
}

size_t bytes_listed_in(const Book& book, std::span<const Version> versions) {
  size_t bytes = 0;
  for (const Book::Revision& revision : book.revisions) {
    const auto first = std::ranges::lower_bound(versions, revision.from);
    if (first != versions.end() && revision.is_in(*first)) bytes += bytes_of(*revision.finding);
  }
  return bytes;
}

// The findings that have ended go first, since the new ones may need their places.
std::vector<Update> split(Update update, uint64_t batches_before) {
  std::vector<Update> parts{{.batches = batches_before, .ended = std::move(update.ended)}};
  size_t bytes = 0;
  for (Finding& finding : update.put) {
    if (bytes > kMostUpdateBytes) {
      parts.push_back({.batches = batches_before});
      bytes = 0;
    }
    bytes += bytes_of(finding);
    parts.back().put.push_back(std::move(finding));
  }
  parts.back().batches = update.batches;
  return parts;
}

}  // namespace tidecp::findings
