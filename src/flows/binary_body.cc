#include <absl/strings/str_join.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <cstring>

#include "flows/address.h"
#include "flows/batch.h"
#include "flows/network.h"
#include "flows/text.h"
#include "flows/timestamp.h"

namespace tidecp::flows {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kWithSites = 2;  // Behind the counts are a column of sites, and their names.

// The columns follow: one for each mode, and then the counts.
struct Header {
  std::array<char, 4> magic;
  uint8_t version;
  uint8_t count_bytes;  // 0 (all are 1), 1, 2, 4 (unsigned) or 8 (double).
  uint8_t modes;
  std::array<uint8_t, kMaxModes> label_bytes;  // 1, 2, 4 or 8; for addresses 4 or 16.
  uint32_t entries;
};
static_assert(sizeof(Header) == 16);

bool holds_addresses(const Schema& schema, int mode) { return schema.is_flows() && mode < kPort; }

bool is_integer_width(uint8_t bytes) { return std::has_single_bit(bytes) && bytes <= 8; }

// Calls `body` with a zero of the unsigned type that has this width.
template <class Body>
void with_integer(uint8_t bytes, Body body) {
  if (bytes == 1) body(uint8_t{});
  if (bytes == 2) body(uint16_t{});
  if (bytes == 4) body(uint32_t{});
  if (bytes == 8) body(uint64_t{});
}

template <class T>
T load(const char* column, size_t index) {
  T value;
  std::memcpy(&value, column + index * sizeof value, sizeof value);
  return value;
}

template <class Item, class Convert>
void append_column(Bytes& body, const std::vector<Item>& items, Convert convert) {
  size_t at = body.size();
  body.resize(at + items.size() * sizeof convert(Item{}));
  for (const Item& item : items) {
    const auto value = convert(item);
    std::memcpy(&body[at], &value, sizeof value);
    at += sizeof value;
  }
}

uint32_t network_order(uint32_t address) { return boost::endian::endian_reverse(address); }

Key network_order(Key key) {
  return {boost::endian::endian_reverse(key.high), boost::endian::endian_reverse(key.low)};
}

size_t end_of_columns(const Header& header) {
  size_t entry_bytes = header.count_bytes + (header.version == kWithSites ? sizeof(uint16_t) : 0);
  for (int mode = 0; mode < header.modes; ++mode) entry_bytes += header.label_bytes[mode];
  return sizeof header + entry_bytes * header.entries;
}

Header read_header(const Schema& schema, BytesView body) {
  if (body.size() < sizeof(Header) || !body.starts_with(kBinaryMagic)) {
    throw Error(Code::kInvalid, "the body does not start with a binary batch's header");
  }
  Header header{};
  body.copy(reinterpret_cast<char*>(&header), sizeof header);
  if (header.version != kFormatVersion && (header.version != kWithSites || !schema.is_flows())) {
    throw Error(Code::kInvalid, "the batch has format {}, and this node reads {}", header.version,
                schema.is_flows() ? "1 and 2" : "1");
  }
  if (header.modes != schema.modes()) {
    throw Error(Code::kInvalid, "the batch has {} modes, and the tensor {}", header.modes,
                schema.modes());
  }
  if (header.entries > kMaxBatchEntries) {
    throw Error(Code::kInvalid, "a batch holds at most {} entries", kMaxBatchEntries);
  }
  if (header.count_bytes != 0 && !is_integer_width(header.count_bytes)) {
    throw Error(Code::kInvalid, "a count cannot be {} bytes wide", header.count_bytes);
  }
  for (int mode = 0; mode < schema.modes(); ++mode) {
    const uint8_t bytes = header.label_bytes[mode];
    if (holds_addresses(schema, mode) ? bytes != 4 && bytes != 16 : !is_integer_width(bytes)) {
      throw Error(Code::kInvalid, "a {} label cannot be {} bytes wide", schema.mode_name(mode),
                  bytes);
    }
  }
  if (const size_t wanted = end_of_columns(header);
      header.version == kWithSites ? body.size() < wanted : body.size() != wanted) {
    throw Error(Code::kInvalid, "the body has {} bytes, and its header calls for {}", body.size(),
                wanted);
  }
  return header;
}

void read_labels(bool addresses, uint8_t bytes, const char* column, std::vector<Key>& keys) {
  if (!addresses) {
    with_integer(bytes, [&]<class T>(T) {
      for (size_t i = 0; i < keys.size(); ++i) keys[i].low = load<T>(column, i);
    });
  } else if (bytes == 4) {
    for (size_t i = 0; i < keys.size(); ++i)
      keys[i] = ipv4(network_order(load<uint32_t>(column, i)));
  } else {
    for (size_t i = 0; i < keys.size(); ++i) {
      keys[i] = network_order(load<Key>(column, i));
      if (is_sited(keys[i])) {
        throw Error(Code::kInvalid, "entry {}: {} {}", i + 1, format_address(keys[i]),
                    kHasSiteMark);
      }
    }
  }
}

void read_counts(uint8_t bytes, const char* column, std::vector<double>& counts) {
  with_integer(bytes, [&]<class T>(T) {
    using Stored = std::conditional_t<sizeof(T) == 8, double, T>;
    for (size_t i = 0; i < counts.size(); ++i) counts[i] = load<Stored>(column, i);
  });
}

void check_ports_and_bin_times(const Schema& schema, Ports ports, tensor::Entries& entries) {
  for (size_t i = 0; i < entries.size(); ++i) {
    const uint64_t port = entries.keys[kPort][i].low;
    const uint64_t seconds = entries.keys[kHour][i].low;
    if (port > last_label(ports)) {
      throw Error(Code::kInvalid, "entry {}: port {} is beyond {}", i + 1, port, last_label(ports));
    }
    if (seconds > kMaxTimestamp) {
      throw Error(Code::kInvalid, "entry {}: ts {} is beyond the year 9999", i + 1, seconds);
    }
  }
  schema.bin_times(entries.keys[kHour]);
}

uint8_t bytes_for(uint64_t largest) {
  return std::bit_ceil((std::bit_width(largest | 1) + 7U) / 8);
}

uint8_t append_labels(Bytes& body, bool addresses, const std::vector<Key>& keys) {
  if (addresses && std::ranges::all_of(keys, is_ipv4)) {
    append_column(body, keys,
                  [](Key key) { return network_order(static_cast<uint32_t>(key.low)); });
    return 4;
  }
  if (addresses) {
    append_column(body, keys, [](Key key) { return network_order(key); });
    return 16;
  }
  uint64_t bits = 0;
  for (const Key& key : keys) bits |= key.low;
  with_integer(bytes_for(bits), [&]<class T>(T) {
    append_column(body, keys, [](Key key) { return static_cast<T>(key.low); });
  });
  return bytes_for(bits);
}

uint8_t append_counts(Bytes& body, const std::vector<double>& counts) {
  if (std::ranges::all_of(counts, [](double count) { return count == 1; })) return 0;
  uint64_t bits = 0;
  for (const double count : counts) {
    const bool whole = count >= 0 && count < 0x1p32 && count == static_cast<uint32_t>(count);
    bits |= whole ? static_cast<uint32_t>(count) : ~uint64_t{0};
  }
  with_integer(bytes_for(bits), [&]<class T>(T) {
    using Stored = std::conditional_t<sizeof(T) == 8, double, T>;
    append_column(body, counts, [](double count) { return static_cast<Stored>(count); });
  });
  return bytes_for(bits);
}

}  // namespace

size_t binary_entries(const Schema& schema, BytesView body) {
  return read_header(schema, body).entries;
}

tensor::Entries decode_binary(const Schema& schema, tensor::Values values, BytesView body,
                              Ports ports, size_t most) {
  const Header header = read_header(schema, body);
  const size_t size = std::min<size_t>(header.entries, most);
  tensor::Entries entries(schema.modes());
  const char* column = body.data() + sizeof header;
  for (int mode = 0; mode < schema.modes(); ++mode) {
    entries.keys[mode].resize(size);
    read_labels(holds_addresses(schema, mode), header.label_bytes[mode], column,
                entries.keys[mode]);
    column += size_t{header.label_bytes[mode]} * header.entries;
  }
  entries.counts.assign(size, 1);
  read_counts(header.count_bytes, column, entries.counts);

  if (schema.is_flows()) check_ports_and_bin_times(schema, ports, entries);
  for (size_t i = 0; i < entries.size(); ++i) {
    if (const char* fault = count_fault(schema, values, entries.counts[i]))
      throw Error(Code::kInvalid, "entry {}: count {} {}", i + 1, entries.counts[i], fault);
  }
  return entries;
}

BatchSites decode_sites(const Schema& schema, BytesView body) {
  if (!body.starts_with(kBinaryMagic)) return {};
  const Header header = read_header(schema, body);
  if (header.version != kWithSites) return {};
  BatchSites sites;
  const size_t end = end_of_columns(header);
  for (const absl::string_view name : absl::StrSplit(to_absl(body.substr(end)), '\n')) {
    if (sites.names.size() > UINT16_MAX)
      throw Error(Code::kInvalid, "the batch names too many sites");
    if (!name.empty()) check_site_name({name.data(), name.size()});
    sites.names.emplace_back(name);
  }
  const char* const column = body.data() + end - header.entries * sizeof(uint16_t);
  for (size_t i = 0; i < header.entries; ++i) {
    const uint16_t site = sites.of_entries.emplace_back(load<uint16_t>(column, i));
    if (site >= sites.names.size()) {
      throw Error(Code::kInvalid, "entry {}: the batch has no name for site {}", i + 1, site);
    }
  }
  return sites;
}

Bytes encode_binary(const Schema& schema, const tensor::Entries& entries, const BatchSites& sites) {
  Header header{.version = sites.names.empty() ? kFormatVersion : kWithSites,
                .modes = static_cast<uint8_t>(schema.modes()),
                .entries = static_cast<uint32_t>(entries.size())};
  kBinaryMagic.copy(header.magic.data(), header.magic.size());
  Bytes body(sizeof header, '\0');
  constexpr size_t kMostFlowBytes = 48;
  body.reserve(sizeof header + entries.size() * kMostFlowBytes);
  for (int mode = 0; mode < schema.modes(); ++mode) {
    header.label_bytes[mode] =
        append_labels(body, holds_addresses(schema, mode), entries.keys[mode]);
  }
  header.count_bytes = append_counts(body, entries.counts);
  append_column(body, sites.of_entries, std::identity());
  body += absl::StrJoin(sites.names, "\n");
  std::memcpy(body.data(), &header, sizeof header);
  return body;
}

}  // namespace tidecp::flows
