#pragma once

#include "sealed/writer.h"

namespace tidecp::engine {

// When cells go into sealed files, and how a node keeps those. See journal/sealing.md.
struct FilePolicy {
  sealed::Policy format;

  // A period is sealed once it has this many cells for each worker.
  uint64_t least_cells = 100'000;

  // A save starts on no further period once it has sealed this many cells for each worker, since
  // the log grows meanwhile.
  uint64_t cells_in_a_save = 100'000'000;

  // Each label of a file costs memory, and time in every pass. So a worker that needs fewer cells
  // of another's file than this, for each of its labels, holds them in memory.
  double least_cells_per_label = 0.5;

  // A recovery leaves old periods for after its first version once a worker's files have so many
  // labels in all. It takes at once those that have had entries in so many stripes for each worker.
  uint64_t least_deferred_labels = 1'000'000;
  uint64_t warm_stripes = 32;

  // A local copy is fetched, and mended, in chunks of this size.
  size_t chunk_bytes = 256 << 10;

  // Copies leave batches room for this share of what the disk holds. The rest is read from others.
  double spare_share = 1.0 / 8;

  // What a worker has stopped using stays on its disk for this long, since its tiles may return.
  // What it had only borrowed of others' files stays a tenth as long.
  Duration unused_life = 10min;
  Duration borrowed_life() const { return unused_life / 10; }
};

}  // namespace tidecp::engine
