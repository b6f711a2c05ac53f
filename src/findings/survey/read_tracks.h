#pragma once

#include "base/parallel.h"
#include "findings/survey/clues.h"
#include "findings/survey/fibre_reader.h"

namespace tidecp::findings {

// The sum of summarize(source, tracks, sum) for the wanted fibres of some sources. It is called for
// each part of a source that has any.
template <class Sum>
Sum read_tracks(const FibreReader& reader, const BusyHosts& busy, std::span<const Key> sources,
                auto is_wanted, auto summarize) {
  using flows::kSrc;
  if (sources.empty()) return {};
  const tensor::LabelSet selected = reader.set_of(kSrc, sources);
  const std::vector<tensor::Labels>& labels = reader.labels;
  std::vector<Sum> by_tile(reader.store.tiles().size());
  parallel_for(by_tile.size(), [&](size_t tile, int /*slot*/) {
    reader.for_each_piece(tile, [&](const tensor::Tile& piece) {
      Key source;
      std::vector<Track> tracks;
      const auto finish = [&] {
        if (!tracks.empty()) summarize(source, std::exchange(tracks, {}), by_tile[tile]);
      };
      reader.read(piece, {kSrc, &selected}, [&](const Fibre& it) {
        if (labels[kSrc][it.src] != source) finish();
        source = labels[kSrc][it.src];
        if (is_wanted(source, it)) tracks.push_back(track_of(it, labels, busy));
      });
      finish();
    });
  });
  Sum all;
  for (const Sum& it : by_tile) all.add(it);
  return all;
}

}  // namespace tidecp::findings
