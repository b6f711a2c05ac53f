#pragma once

#include "base/parallel.h"
#include "findings/rules/report.h"
#include "findings/rules/track.h"
#include "findings/survey/fibre_joiner.h"
#include "flows/schema.h"
#include "sealed/selection.h"
#include "tensor/cells/walk.h"
#include "tensor/store/cell_store.h"

namespace tidecp::findings {

// The keys that some cells name in a mode.
std::vector<Key> keys_named(const tensor::Cells& cells, int mode);

// The share of a source's positions that lie in a range, which has some.
double share_of(Key source, Range range);

// Reads a worker's fibres for one survey, but for those of known-good sources. Any thread may use
// it. It borrows its arguments.
//
// To join a source takes memory for all of its cells. So a *wide* slice, which has too many of them
// or which the end of a tile cuts, is read in ranges of positions.
class FibreReader {
 public:
  FibreReader(const tensor::CellStore& store, const Terms& terms);

  // Those of the keys that the mode has.
  tensor::LabelSet set_of(int mode, std::span<const Key> keys) const;

  // The starts of the wide slices, ascending.
  std::vector<Position> wide_slices() const;

  // A tile's fibres of some sources, or with null of all. A slice's bundles follow each other.
  void read(size_t tile, const tensor::LabelSet* sources, BundleVisitor visitor) const;

  // The same for sources of narrow slices, whose bundles then follow each other. It skips those in
  // `wide`. See FibreJoiner for `by_host`.
  void read_narrow(size_t tile, const tensor::LabelSet* sources, std::span<const Position> wide,
                   const uint32_t* by_host, BundleVisitor visitor) const;

  // The fibres that one source has in some tiles, on all threads. The slots are those of
  // parallel_for(). Sums go by slot, since a worker may have a thousand tiles.
  using SlotVisitor = absl::FunctionRef<void(int slot, const Bundle&)>;
  void read_source(std::span<const size_t> tiles, tensor::Index source, SlotVisitor visitor) const;

  // Likewise the fibres to some destinations, of one source or of all.
  void read_destinations(std::span<const Key> destinations, std::optional<Key> source,
                         SlotVisitor visitor) const;

  // The same for very many destinations. `keys` are theirs, if the files' indexes are to help.
  void read_destinations(const tensor::LabelSet& wanted, const flows::KeyRanges* keys,
                         std::optional<Key> source, SlotVisitor visitor) const;

  // The places of the tiles that may have some of a source's cells.
  std::vector<size_t> tiles_of(Key source) const;

  // A tile has at least about so many pieces of a source. It reads none.
  uint64_t least_cells(size_t tile, Key source) const;

  const tensor::CellStore& store;
  const Terms& terms;
  const std::vector<tensor::Labels> labels;

 private:
  std::map<Position, uint64_t> cells_by_slice(const tensor::Tile& tile, Range within) const;
  std::vector<Range> parts_of_slices(const tensor::Tile& tile, Range within) const;
  void read_piece(const tensor::Tile& piece, tensor::Selection selection, FibreJoiner& joiner,
                  BundleVisitor visitor) const;

  tensor::LabelSet unsure_ports_;
};

// The sum of summarize(source, tracks, sum) for the wanted fibres of some sources. It is called for
// each bundle that has any.
template <class Sum>
Sum read_tracks(const FibreReader& reader, std::span<const Key> sources, auto is_wanted,
                auto summarize) {
  if (sources.empty()) return {};
  const tensor::LabelSet selected = reader.set_of(flows::kSrc, sources);
  std::vector<Sum> by_tile(reader.store.tiles().size());
  parallel_for(by_tile.size(), [&](size_t tile, int /*slot*/) {
    reader.read(tile, &selected, [&](const Bundle& bundle) {
      std::vector<Track> tracks;
      for (const Fibre& it : bundle.fibres) {
        if (is_wanted(bundle, it)) tracks.push_back(Track::of(bundle, it));
      }
      if (!tracks.empty()) summarize(bundle.source, std::move(tracks), by_tile[tile]);
    });
  });
  Sum all;
  for (const Sum& it : by_tile) all.add(it);
  return all;
}

}  // namespace tidecp::findings
