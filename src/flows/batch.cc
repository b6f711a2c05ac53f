#include "flows/batch.h"

#include <cmath>

namespace tidecp::flows {

bool is_binary(std::string_view content_type, BytesView body) {
  return content_type.starts_with(kBinaryType) || body.starts_with(kBinaryMagic);
}

tensor::Entries decode_batch(const Schema& schema, tensor::Values values,
                             std::string_view content_type, BytesView body, Ports ports) {
  return is_binary(content_type, body) ? decode_binary(schema, values, body, ports)
                                       : decode_csv(schema, values, body, ports);
}

tensor::Entries sample_batch(const Schema& schema, tensor::Values values,
                             std::string_view content_type, BytesView head) {
  constexpr size_t kMostEntries = 5000;
  constexpr size_t kMostCsvBytes = size_t{256} << 10;
  constexpr Ports kAny = Ports::kWithUnsure;
  try {
    if (is_binary(content_type, head))
      return decode_binary(schema, values, head, kAny, kMostEntries);
    return decode_csv(schema, values, head.substr(0, head.rfind('\n', kMostCsvBytes) + 1), kAny);
  } catch (const Error&) {
    return tensor::Entries(schema.modes());
  }
}

size_t most_entries(const Schema& schema, std::string_view content_type, BytesView body) {
  return is_binary(content_type, body) ? binary_entries(schema, body) : most_csv_entries(body);
}

const char* count_fault(const Schema& schema, tensor::Values values, double count) {
  if (count >= kMinCount && count <= kMaxCount) [[likely]]
    return nullptr;
  if (std::isnan(count)) return "is not a number";
  if (std::abs(count) > kMaxCount) return "is beyond 1e15";
  if (count <= 0 && schema.is_flows()) return "is not positive";
  if (count != 0 && std::abs(count) < kMinCount && values != tensor::Values::kBinary)
    return "is below 1e-18: scale the counts up, or leave such entries out";
  if (count < 0 && values != tensor::Values::kCount)
    return "is negative, which needs --values count";
  return nullptr;
}

}  // namespace tidecp::flows
