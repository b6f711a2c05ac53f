#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tidecp::ingest {

// What a column of a flow log can be for. The first four are required.
enum Role : uint8_t { kSrc, kDst, kPort, kTs, kCount, kProto, kSrcPort, kFlags };
inline constexpr size_t kRequiredRoles = 4;
inline constexpr size_t kRoles = 8;
inline constexpr std::array<std::string_view, kRoles> kRoleNames = {
    "src", "dst", "port", "ts", "count", "proto", "sport", "flags"};

// The user's name for each role, or empty to use the usual names.
using Mapping = std::array<std::string, kRoles>;

// From settings like "src=client". Throws kInvalid.
Mapping parse_mapping(std::span<const std::string> settings);

// Which of a row's fields plays each role.
struct Columns {
  std::array<std::optional<size_t>, kRoles> index;
  size_t fields = 0;
  bool one_way = false;  // The names are those of an exporter that logs each direction apart.
  std::string fault;     // Why the names cannot be used, if so.

  // Names match whatever their case, spaces and punctuation.
  static Columns find(std::span<const std::string_view> names, const Mapping& mapping);

  size_t found() const;
};

}  // namespace tidecp::ingest
