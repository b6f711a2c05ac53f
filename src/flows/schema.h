#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key.h"
#include "base/wire.h"

namespace tidecp::flows {

// The modes of a flow tensor.
inline constexpr int kSrc = 0;
inline constexpr int kDst = 1;
inline constexpr int kPort = 2;
inline constexpr int kHour = 3;
inline constexpr int kFlowModes = 4;

// What a tensor's modes mean, and how their labels are written. An immutable value.
class Schema {
 public:
  // Flows in bins of an hour.
  Schema() = default;

  // These throw kInvalid if the argument is out of range.
  static Schema flows(uint64_t bin_seconds = 3600);
  static Schema tensor(int modes);

  // The schema that a cluster reports as its mode names and bin width. Throws kInvalid.
  static Schema described(const std::vector<std::string>& mode_names, uint64_t bin_seconds);

  bool is_flows() const { return bin_seconds_ != 0; }
  int modes() const { return modes_; }
  uint64_t bin_seconds() const { return bin_seconds_; }  // Zero for a generic tensor.

  // src, dst, port and hour, or mode1, mode2 and so on.
  std::string_view mode_name(int mode) const;
  std::vector<std::string> mode_names() const;
  std::optional<int> mode_named(std::string_view name) const;

  // The label of the bin that holds a time. Flows only.
  Key bin_of(uint64_t seconds) const { return {0, seconds - seconds % bin_seconds_}; }

  // Rounds each time down to its bin. A generic tensor's labels stay as they are.
  void bin_times(std::span<Key> times) const;

  // Whether these are flows' times that have been rounded down to their bins already.
  bool are_bins(std::span<const Key> times) const;

  // The same modes, with times kept to the second.
  Schema unbinned() const { return is_flows() ? flows(1) : *this; }

  // Any time within a bin names that bin. The first throws kInvalid, with the cause.
  Key parse_label(int mode, std::string_view text) const;
  std::optional<Key> try_parse_label(int mode, std::string_view text) const;

  void append_label(std::string& out, int mode, Key key) const;
  std::string format_label(int mode, Key key) const;

  void write(wire::Writer& writer) const;
  static Schema read(wire::Reader& reader);
  friend bool operator==(const Schema&, const Schema&) = default;

 private:
  int modes_ = kFlowModes;
  uint64_t bin_seconds_ = 3600;
};

// Text from outside, quoted, escaped and cut short, for an error message.
std::string excerpt(std::string_view text);

}  // namespace tidecp::flows
