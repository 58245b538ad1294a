/// Runs the shipped nodes and laptops in a world made from one seed, and checks the promises.
///
/// [Simulation] is the place to start reading. Each run is one thread, and shares nothing.
///
/// | Part | Classes |
/// | --- | --- |
/// | Time and chance | [Timeline], [Life], [Dice], [Mix] |
/// | Hardware | [Wires], [Socket], [Platter], [NodeDisk], [LaptopFolder] |
/// | The cluster | [Cluster], [Server], [Registry] |
/// | People | [Journalist], [Notebook], [Intruder], [Saboteur] |
/// | Checks | [Oracle], [Script], [Holding], [Tap], [Inquest] |
package org.quillhouse.trials.simulator;
