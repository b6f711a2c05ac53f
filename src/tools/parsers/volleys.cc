#include "tools/parsers/volleys.h"

#include <algorithm>

#include "flows/address.h"
#include "flows/schema.h"

namespace tidecp::parsers {
namespace {

// Each record that fits a scan scores 1. Equal answers to random ports reach kScan about once in a
// million.
constexpr int kScan = 20;
constexpr int kSuspect = 5;
constexpr int kPenalty = 8;
constexpr int kMaxScore = 4 * kScan;

constexpr size_t kMaxSources = 1 << 16;

bool is_time_packet(const Sighting& record, Key src) {
  return record.src_port == 123 && record.bytes / record.packets == (flows::is_ipv4(src) ? 76 : 96);
}

}  // namespace

bool Volleys::may_take(const Sighting& record, std::span<const Key> cell) {
  return record.protocol == kUdp && record.src_port > 0 && record.src_port < 1024 &&
         cell[flows::kPort].low != record.src_port && record.way == Way::kUnknown &&
         !record.is_sampled && record.bytes > 0 && record.packets > 0 && record.packets <= 2 &&
         !is_time_packet(record, cell[flows::kSrc]);
}

uint64_t Volleys::add(const Sighting& record, std::span<const Key> cell, uint64_t row) {
  const uint64_t port = cell[flows::kPort].low;
  if (volleys_.size() == kMaxSources) volleys_.clear();
  const uint64_t source = hash(cell[flows::kSrc], record.src_port) | 1;
  Volley& volley = volleys_[source];
  const uint64_t size = record.bytes / record.packets;
  if (std::abs(record.start - std::exchange(volley.time, record.start)) > kMaxCutGap) {
    volley = {record.start, port, size, volley.score >= kScan ? row : volley.scan_row};
  }
  const bool is_alike = std::exchange(volley.size, size) == size;
  const bool keeps_port = std::exchange(volley.port, port) == port;
  volley.has_hit_service = is_alike && (volley.has_hit_service || port < 512);
  const bool fits = is_alike && (port < 32768 || keeps_port || volley.has_hit_service);

  // A few clients with fixed ports may ask again and again.
  auto was_hit = volley.targets[hash(cell[flows::kDst], port) % volley.targets.size()];
  volley.score = std::clamp(volley.score + (fits ? int{!was_hit} : -kPenalty), 0, kMaxScore);
  was_hit = true;
  if (volley.score == 0 || volley.score == kMaxScore) volley.targets.reset();
  return fits || volley.score >= kScan ? source : 0;
}

bool Volleys::settle(uint64_t source, uint64_t row, bool has_opposite) {
  const auto volley = volleys_.find(source);
  if (volley == volleys_.end()) return false;
  if (row < volley->second.scan_row) return !has_opposite;
  int& score = volley->second.score;
  if (has_opposite) score = std::max(score - 1, 0);
  return !has_opposite && score >= kScan;
}

bool Volleys::is_rising(uint64_t source) const {
  const auto volley = volleys_.find(source);
  return volley != volleys_.end() && volley->second.score >= kSuspect &&
         volley->second.score < kScan;
}

}  // namespace tidecp::parsers
