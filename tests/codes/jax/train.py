"""Trains a small network, with the data spread over the ranks."""
import jax
import jax.numpy as jnp
import numpy as np
from mpi4py import MPI

jax.config.update("jax_enable_x64", True)
world = MPI.COMM_WORLD
inputs = np.random.default_rng(world.rank).normal(size=(2000, 64))
weights = np.random.default_rng(99).normal(size=(2, 64, 64)) / 8


@jax.jit
@jax.value_and_grad
def loss(layers):
    return jnp.mean((jnp.tanh(inputs @ layers[0]) @ layers[1] - np.sin(inputs)) ** 2)


for step in range(1000):
    value, gradient = loss(weights)
    total = np.empty_like(weights)
    world.Allreduce(np.asarray(gradient), total)
    weights = weights - 0.1 * total
    if world.rank == 0 and step % 100 == 0:
        print(float(value), flush=True)
if world.rank == 0:
    np.save("weights.npy", weights)
