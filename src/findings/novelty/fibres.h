#pragma once

#include <absl/functional/function_ref.h>

#include "findings/novelty/claims.h"
#include "findings/novelty/fibre_memory.h"
#include "flows/sites.h"
#include "tensor/store/cell_store.h"

namespace tidecp::patterns {

// A fibre with its flows in one period.
struct Fibre {
  tensor::Index source = 0;
  tensor::Index host = 0;
  uint64_t hash = 0;  // Of its keys, so it is the same on every worker.
  Target target = 0;  // It has no sightings yet.
  float flows = 0;
};

// What anchors know a source by. It is never zero.
inline uint64_t source_hash(Key source) { return hash(source, 7) | 1; }

// Each site's callers of a public host are judged by themselves, as findings::circle_of() has it.
inline Target target_of_callee(uint64_t callers_site, Key host) {
  return host_target(host, callers_site != 0 && !flows::is_sited(host) ? callers_site : 0);
}

inline uint32_t level_of(float flows) {
  constexpr auto kStep = static_cast<uint32_t>(kLevelStep / kWeightUnit);
  return std::min((weight_of(flows) + kStep / 2) / kStep, kMostLevel);
}

// Gives a tile's fibres of some times and of some sources, or with null of all, a few hundred at
// once, but for unsure ones. Those of one source follow each other, and among them those to one
// host.
void read_fibres(const tensor::Tile& tile, std::span<const tensor::Labels> labels,
                 tensor::Times times, absl::FunctionRef<void(std::span<const Fibre>)> visitor,
                 const tensor::LabelSet* sources = nullptr);

// Calls visit(fibre, past) with what the memory sees of each.
void see_all(std::span<const Fibre> fibres, FibreMemory& memory, uint32_t tick, bool learns,
             auto visit) {
  constexpr size_t kAhead = 12;
  for (const Fibre& it : fibres.first(std::min(kAhead, fibres.size()))) memory.prefetch(it.hash);
  for (size_t i = 0; i < fibres.size(); ++i) {
    if (i + kAhead < fibres.size()) memory.prefetch(fibres[i + kAhead].hash);
    visit(fibres[i], memory.see(fibres[i].hash, level_in(fibres[i].target), tick, learns));
  }
}

}  // namespace tidecp::patterns
