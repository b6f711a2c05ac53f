#include "findings/novelty/fibres.h"

#include "findings/novelty/claims.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/cells/walk.h"

namespace tidecp::patterns {
namespace {

using flows::kDst, flows::kPort, flows::kSrc;

constexpr size_t kFibresAtOnce = 256;

}  // namespace

uint8_t level_of(float flows) {
  constexpr auto kStep = static_cast<uint32_t>(kLevelStep / kWeightUnit);
  return std::min((weight_of(flows) + kStep / 2) / kStep, kMostLevel);
}

void read_fibres(const tensor::Tile& tile, std::span<const tensor::Labels> labels,
                 tensor::Times times, absl::FunctionRef<void(std::span<const Fibre>)> visitor) {
  std::vector<Fibre> fibres;
  const auto give = [&] {
    std::erase_if(fibres, [](const Fibre& it) { return !(it.flows > 0); });
    for (const Fibre& it : fibres) labels[kDst].prefetch_rest(it.host_index);
    tensor::Index source = UINT32_MAX;
    uint64_t seed = 0;
    for (Fibre& it : fibres) {
      if (it.source != source) seed = source_hash(labels[kSrc][source = it.source]);
      it.host = labels[kDst][it.host_index];
      it.hash = mix(seed + it.host.low * 0x9e3779b97f4a7c15 + mix(it.host.high + it.port));
      it.level = level_of(it.flows);
    }
    visitor(fibres);
    fibres.clear();
  };
  tensor::Tile part = tile;
  part.keep_times(times, labels);
  tensor::walk(part, labels[kSrc], {}, [&](const tensor::Table& table) {
    for (size_t row = 0; row < table.size(); ++row) {
      const Key port = labels[kPort][table.index[kPort][row]];
      if (flows::is_unsure(port)) continue;
      const Fibre next{.source = table.index[kSrc][row],
                       .host_index = table.index[kDst][row],
                       .flows = static_cast<float>(std::min(table.after[row], 1e30)),
                       .port = static_cast<uint16_t>(port.low)};
      Fibre* const last = fibres.empty() ? nullptr : &fibres.back();
      if (last != nullptr && last->host_index == next.host_index && last->port == next.port &&
          last->source == next.source) {
        last->flows += next.flows;
        continue;
      }
      if (fibres.size() == kFibresAtOnce) give();
      labels[kSrc].prefetch(next.source);
      labels[kDst].prefetch(next.host_index);
      fibres.push_back(next);
    }
  });
  give();
}

}  // namespace tidecp::patterns
