#include "intake/stripe_format.h"

#include <algorithm>

namespace tidecp::intake {
namespace {

constexpr uint32_t kFormat = 1;

}  // namespace

Bytes pack_stripe(std::span<const BytesView> batches) {
  wire::Writer writer;
  writer.put(kFormat);
  for (const BytesView batch : batches) writer.put(batch);
  return writer.take();
}

std::vector<BytesView> unpack_stripe(BytesView bytes, const ledger::Stripe& stripe) {
  wire::Reader reader(bytes);
  reader.format("a stripe", 1, kFormat);
  std::vector<BytesView> batches;
  for (uint32_t place = 0; !reader.rest().empty(); ++place) {
    const BytesView batch = reader.raw(reader.count());
    if (!std::ranges::binary_search(stripe.repeats, place)) batches.push_back(batch);
  }
  return batches;
}

}  // namespace tidecp::intake
