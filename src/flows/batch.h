#pragma once

// The bodies of PUT /v1/batches, as docs/batches.md describes them.

#include <string_view>

#include "base/types.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/columns/values.h"
#include "tensor/entries/entries.h"

namespace tidecp::flows {

inline constexpr std::string_view kCsvType = "text/csv";
inline constexpr std::string_view kBinaryType = "application/x-tidecp-batch";
inline constexpr std::string_view kBinaryMagic = "\x89TCB";

inline constexpr size_t kMaxBatchEntries = 1'000'000;
// Rows are floats, so a tensor of counts outside this range could not be fitted.
inline constexpr double kMinCount = 1e-18;
inline constexpr double kMaxCount = 1e15;

// A body's first bytes tell its form, unless `content_type` names the binary one.
bool is_binary(std::string_view content_type, BytesView body);

// Decodes a body of either form. Times are binned. Throws kInvalid, naming the line or entry and
// the cause.
tensor::Entries decode_batch(const Schema& schema, tensor::Values values,
                             std::string_view content_type, BytesView body,
                             Ports ports = Ports::kPlain);

// Some of the first entries of a body that starts with `head`. There are none if they are faulty,
// or if it is a binary one that is not whole.
tensor::Entries sample_batch(const Schema& schema, tensor::Values values,
                             std::string_view content_type, BytesView head);

// The most entries that decode_batch() could give. It takes no memory, and may throw as that does.
size_t most_entries(const Schema& schema, std::string_view content_type, BytesView body);
size_t most_csv_entries(BytesView body);
size_t binary_entries(const Schema& schema, BytesView body);

tensor::Entries decode_csv(const Schema& schema, tensor::Values values, BytesView body,
                           Ports ports = Ports::kPlain);
tensor::Entries decode_binary(const Schema& schema, tensor::Values values, BytesView body,
                              Ports ports = Ports::kPlain, size_t most = kMaxBatchEntries);

// The site of each entry of a binary batch in format 2. The empty name stands for none.
struct BatchSites {
  std::vector<std::string> names;
  std::vector<uint16_t> of_entries;  // Indexes into `names`.
};

// Empty for a body of any other form. Throws kInvalid.
BatchSites decode_sites(const Schema& schema, BytesView body);

// The time mode of flows may hold any second: the receiver bins it.
Bytes encode_csv(const Schema& schema, const tensor::Entries& entries, bool with_header = true);
Bytes encode_binary(const Schema& schema, const tensor::Entries& entries,
                    const BatchSites& sites = {});

// Why a batch may not hold this count, or null if it may.
const char* count_fault(const Schema& schema, tensor::Values values, double count);

}  // namespace tidecp::flows
