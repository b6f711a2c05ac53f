#pragma once

#include "env/sim/world.h"
#include "node/options.h"

namespace tidecp::simulation {

// What a seed decides before its run starts. A test may change any of it.
struct Plan {
  explicit Plan(uint64_t seed);

  // Gives the cluster a window and a history, with limits that the seed chooses.
  void keep_history();

  uint64_t seed;
  NodeId nodes;
  size_t zones = 0;       // A node draws its own anew every few starts.
  node::Options options;  // Tiny limits, so that checkpoints, splits and refusals come soon.
  sim::Fabric::Conditions network;
  sim::Drive::Conditions drive;
  Duration compute;

  int producers;
  int collectors;            // They send logs by their cursors.
  Duration pause;            // Typical, between a client's requests.
  double scan_chance;        // That a batch is a scan, large enough to split a tile.
  double attack_chance = 0;  // That a batch has a port scan, which the surveys find.
  int fault_steps;
  double copy_rot_chance = 0;  // That a byte of some local copy of a sealed file rots, every 0.1 s.
};

// A policy under which bins of a few cells are sealed, into files of many pages and chunks.
engine::FilePolicy tiny_files();

}  // namespace tidecp::simulation
