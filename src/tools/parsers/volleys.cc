#include "tools/parsers/volleys.h"

#include <algorithm>

#include "flows/address.h"
#include "flows/schema.h"
#include "tools/parsers/repeats.h"
#include "tools/parsers/site_map.h"

namespace tidecp::parsers {
namespace {

// Each record that fits a scan scores 1. Equal answers to random ports reach kScan about once in a
// million.
constexpr int kScan = 20;
constexpr int kSuspect = 5;
constexpr int kPenalty = 8;
constexpr int kMaxScore = 4 * kScan;

constexpr size_t kMaxSources = 1 << 16;

uint64_t source_of(std::span<const Key> cell, uint16_t port) {
  return (hash(cell[flows::kSrc], port) ^ site_of_host(cell, flows::kSrc)) | 1;
}

// It is 0 if the log does not tell.
uint64_t packet_size(const Sighting& record) {
  return record.packets == 0 ? 0 : record.bytes / record.packets;
}

bool is_time_packet(const Sighting& record, Key src) {
  return record.src_port == 123 && packet_size(record) == (flows::is_ipv4(src) ? 76 : 96);
}

}  // namespace

bool Volleys::may_take(const Sighting& record, std::span<const Key> cell) {
  return record.protocol == kUdp && record.src_port > 0 && record.src_port < 1024 &&
         cell[flows::kPort].low != record.src_port && record.way == Way::kUnknown &&
         !record.is_sampled && record.bytes > 0 && record.packets > 0 && record.packets <= 2 &&
         !is_time_packet(record, cell[flows::kSrc]);
}

Volleys::Volley& Volleys::volley_of(uint64_t source, const Sighting& record,
                                    std::span<const Key> cell, uint64_t row) {
  if (volleys_.size() == kMaxSources) volleys_.clear();
  Volley& volley = volleys_[source];
  if (std::abs(record.start - std::exchange(volley.time, record.start)) > kMaxCutGap) {
    volley = {.time = record.start,
              .port = cell[flows::kPort].low,
              .size = packet_size(record),
              .scan_row = volley.score >= kScan ? row : volley.scan_row,
              .src_port = record.src_port,
              .dst = hash(cell[flows::kDst])};
  }
  return volley;
}

bool Volleys::Volley::keeps_size(const Sighting& record, uint64_t to) {
  const bool is_alike = std::exchange(size, packet_size(record)) == packet_size(record);
  const bool keeps_port = std::exchange(port, to) == to;
  has_hit_service = is_alike && (has_hit_service || to < 512);
  return is_alike && (to < 32768 || keeps_port || has_hit_service);
}

// A few clients with fixed ports may ask again and again.
void Volleys::Volley::score_target(Key to, bool fits) {
  auto was_hit = targets[hash(to, port) % targets.size()];
  score = std::clamp(score + (fits ? int{!was_hit} : -kPenalty), 0, kMaxScore);
  was_hit = true;
  if (score == 0 || score == kMaxScore) targets.reset();
}

uint64_t Volleys::add(const Sighting& record, std::span<const Key> cell, uint64_t row) {
  const uint64_t source = source_of(cell, record.src_port);
  Volley& volley = volley_of(source, record, cell, row);
  const bool fits = volley.keeps_size(record, cell[flows::kPort].low);
  volley.score_target(cell[flows::kDst], fits);
  return fits || volley.score >= kScan ? source : 0;
}

// A client calls from a new port each time, uses few services of one host, and acknowledges the
// answer to its data. So a scanner must give up all three habits to pass for one.
uint64_t Volleys::add_segment(const Sighting& record, std::span<const Key> cell, uint64_t row) {
  const uint64_t source = source_of(cell, 0);
  Volley& volley = volley_of(source, record, cell, row);
  const uint64_t port = cell[flows::kPort].low;
  const uint64_t dst = hash(cell[flows::kDst]);
  const bool keeps_host = std::exchange(volley.dst, dst) == dst && port < 32768;
  const bool keeps_port = std::exchange(volley.src_port, record.src_port) == record.src_port;
  const bool is_alike = volley.keeps_size(record, port) && keeps_port && volley.size > 0;
  const bool is_lone_data = record.packets == 1 && (record.flags & (kFin | kRst)) == 0 &&
                            midway_of(record) == Midway::kYes;
  const bool fits = is_alike || keeps_host || is_lone_data;
  volley.score_target(cell[flows::kDst], fits);
  return fits || volley.score >= kScan ? source : 0;
}

void Volleys::note_client(std::span<const Key> cell) {
  const auto volley = volleys_.find(source_of(cell, 0));
  if (volley != volleys_.end()) volley->second.score = std::max(volley->second.score - kPenalty, 0);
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
