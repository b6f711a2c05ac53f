#include "flows/schema.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "flows/address.h"
#include "flows/number.h"
#include "flows/timestamp.h"

namespace tidecp::flows {
namespace {

constexpr uint64_t kMaxBinSeconds = 366 * 86400;
constexpr std::array<std::string_view, kFlowModes> kFlowNames = {"src", "dst", "port", "hour"};
constexpr std::array<std::string_view, kMaxModes> kTensorNames = {"mode1", "mode2", "mode3",
                                                                  "mode4", "mode5"};

template <class T>
std::optional<Key> parse_index(std::string_view text) {
  const auto index = parse_number<T>(text);
  if (!index) return std::nullopt;
  return Key{0, *index};
}

}  // namespace

Schema Schema::flows(uint64_t bin_seconds) {
  if (bin_seconds < 1 || bin_seconds > kMaxBinSeconds) {
    throw Error(Code::kInvalid, "a time bin must be from 1 to {} seconds wide", kMaxBinSeconds);
  }
  Schema schema;
  schema.bin_seconds_ = bin_seconds;
  return schema;
}

Schema Schema::tensor(int modes) {
  if (modes < kMinModes || modes > kMaxModes) {
    throw Error(Code::kInvalid, "a tensor must have {} to {} modes", kMinModes, kMaxModes);
  }
  Schema schema;
  schema.modes_ = modes;
  schema.bin_seconds_ = 0;
  return schema;
}

void Schema::bin_times(std::span<Key> times) const {
  if (!is_flows()) return;
  Key bin;
  for (Key& time : times) {
    if (time.low - bin.low >= bin_seconds_) bin = bin_of(time.low);
    time = bin;
  }
}

bool Schema::are_bins(std::span<const Key> times) const {
  Key last;
  const auto is_bin = [&](Key time) {
    return std::exchange(last, time) == time || time == bin_of(time.low);
  };
  return is_flows() && std::ranges::all_of(times, is_bin);
}

Schema Schema::described(const std::vector<std::string>& mode_names, uint64_t bin_seconds) {
  if (mode_names == Schema().mode_names()) return flows(bin_seconds);
  const Schema schema = tensor(mode_names.size());
  if (mode_names != schema.mode_names()) {
    throw Error(Code::kInvalid, "no tensor has the modes {}", fmt::join(mode_names, ", "));
  }
  return schema;
}

std::string_view Schema::mode_name(int mode) const {
  check(mode >= 0 && mode < modes_, "the mode exists");
  return is_flows() ? kFlowNames[mode] : kTensorNames[mode];
}

std::vector<std::string> Schema::mode_names() const {
  std::vector<std::string> names(modes_);
  for (int mode = 0; mode < modes_; ++mode) names[mode] = mode_name(mode);
  return names;
}

std::optional<int> Schema::mode_named(std::string_view name) const {
  for (int mode = 0; mode < modes_; ++mode) {
    if (mode_name(mode) == name) return mode;
  }
  return std::nullopt;
}

std::optional<Key> Schema::try_parse_label(int mode, std::string_view text) const {
  if (!is_flows()) return parse_index<uint64_t>(text);
  if (mode == kPort) return parse_index<uint16_t>(text);
  if (mode != kHour) return parse_address(text);
  const auto seconds = parse_timestamp(text);
  if (!seconds) return std::nullopt;
  return bin_of(*seconds);
}

Key Schema::parse_label(int mode, std::string_view text) const {
  if (const auto key = try_parse_label(mode, text)) return *key;
  constexpr std::array<std::string_view, kFlowModes> kWanted = {
      "an IPv4 or IPv6 address", "an IPv4 or IPv6 address", "a port from 0 to 65535",
      "a time from 1970 to 9999, in epoch seconds or ISO 8601"};
  throw Error(Code::kInvalid, "{} is not {}", excerpt(text),
              is_flows() ? kWanted.at(mode) : "a whole number from 0 to 2^64 - 1");
}

void Schema::append_label(std::string& out, int mode, Key key) const {
  if (is_flows() && mode < kPort) {
    append_address(out, key);
  } else {
    append_number(out, key.low);
  }
}

std::string Schema::format_label(int mode, Key key) const {
  std::string text;
  append_label(text, mode, key);
  return text;
}

void Schema::write(wire::Writer& writer) const {
  writer.varint(modes_);
  writer.varint(bin_seconds_);
}

Schema Schema::read(wire::Reader& reader) {
  const auto modes = reader.get<uint8_t>();
  const auto bin_seconds = reader.varint();
  if (bin_seconds == 0 && modes >= kMinModes && modes <= kMaxModes) return tensor(modes);
  if (bin_seconds != 0 && bin_seconds <= kMaxBinSeconds && modes == kFlowModes)
    return flows(bin_seconds);
  throw Error(Code::kCorrupt, "no schema has {} modes and bins of {} s", modes, bin_seconds);
}

std::string excerpt(std::string_view text) {
  constexpr size_t kMostShown = 60;
  return fmt::format("'{}{}'", absl::CHexEscape(std::string(text.substr(0, kMostShown))),
                     text.size() > kMostShown ? "..." : "");
}

}  // namespace tidecp::flows
